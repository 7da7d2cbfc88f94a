// getcwd(), getenv(), getpid() and their like: questions to the machine, whose answers a room
// records.
#include <fcntl.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstdlib>
#include <cstring>
#include <string>

#include "game/runtime/constructors_input.hpp"
#include "game/runtime/open_files.hpp"
#include "game/runtime/process_settings.hpp"

REAL(getcwd);
REAL(realpath);
REAL(readlinkat);
REAL(getenv);
REAL(secure_getenv);
REAL(setenv);
REAL(unsetenv);
REAL(putenv);
REAL(sysconf);
REAL(uname);
REAL(getpid);
REAL(getppid);
REAL(gettid);
REAL(getuid);
REAL(geteuid);
REAL(getgid);
REAL(getegid);

namespace tickrec::ingame {

// A value that getenv() has given, which the game may keep. Its text follows.
struct KeptText {
  KeptText* next;

  char* text() { return reinterpret_cast<char*>(this + 1); }
};

namespace {

// Drawing cannot change the world, so it may have the machine's own answers.
bool is_recorded() { return must_be_reproducible() && process.may_change_world; }

// Gives the answer's whole size, of which `size` bytes at most are copied.
int64_t ask_fact(Fact fact, const char* subject, void* to, uint64_t size) {
  return ask_loader(Request::kFact, subject, static_cast<uint64_t>(fact), to, size);
}

// With no buffer it allocates one, of at least `room` bytes.
char* ask_path(Fact fact, const char* subject, char* to, size_t room) {
  const int64_t length = or_errno(ask_fact(fact, subject, nullptr, 0));
  if (length < 0) return nullptr;
  if (to == nullptr && room == 0) room = length + 1;
  if (room <= static_cast<size_t>(length)) {
    errno = ERANGE;
    return nullptr;
  }
  if (to == nullptr) to = static_cast<char*>(std::malloc(room));
  to[ask_fact(fact, subject, to, length)] = '\0';
  return to;
}

// So that no file has its name.
std::string subject_of(std::string_view variable) { return std::string("$").append(variable); }

// Each value is kept once, however often it is asked for.
char* ask_variable(const char* name) {
  const std::string subject = subject_of(name);
  const int64_t length = ask_fact(Fact::kVariable, subject.c_str(), nullptr, 0);
  if (length < 0) return nullptr;
  auto* const value = static_cast<KeptText*>(std::calloc(sizeof(KeptText) + length + 1, 1));
  ask_fact(Fact::kVariable, subject.c_str(), value->text(), length);
  static KeptText* outside_world = nullptr;
  KeptText*& first = owns_its_memory() ? outside_world : world_header().variables;
  for (KeptText* kept = first; kept != nullptr; kept = kept->next) {
    if (std::strcmp(kept->text(), value->text()) != 0) continue;
    std::free(value);
    return kept->text();
  }
  value->next = first;
  first = value;
  return value->text();
}

// With no value, it is removed.
int set_variable(std::string_view name, const char* value, bool replaces) {
  const std::string subject = subject_of(name);
  const int64_t result = ask_about(Request::kSetVariable, subject.c_str(), replaces ? 1 : 0, value);
  if (result == 0) note_variable(subject.c_str(), value, replaces);
  return to_int(result);
}

// A step's getenv() has the room's answer, which hides what a patch's constructors have set. This
// is a sum of FNV-1a hashes, since a link may order the constructors otherwise.
void note_constructors_variable(std::string_view name, const char* value, bool replaces) {
  if (!is_engines_constructor()) return;
  uint64_t hash = 0xcbf29ce484222325;
  const char* const how = value == nullptr ? "" : replaces ? "=" : "?=";
  for (const std::string_view part : {name, {how}, {value != nullptr ? value : ""}}) {
    for (const char letter : part) hash = (hash ^ static_cast<uint8_t>(letter)) * 0x100000001b3;
  }
  process.constructors_variables += hash;
}

template <typename Id>
Id id_of(int64_t ProcessIds::* which, Id (*real)() noexcept) {
  const ConstructorsInput input;
  if (!is_recorded()) return real();
  ProcessIds ids{};
  ask_fact(Fact::kProcessIds, "its process", &ids, sizeof ids);
  return static_cast<Id>(ids.*which);
}

}  // namespace

extern "C" {

char* __wrap_getcwd(char* to, size_t room) {
  const ConstructorsInput input;
  return is_recorded() ? ask_path(Fact::kRealPath, ".", to, room) : __real_getcwd(to, room);
}

char* __wrap_get_current_dir_name() { return __wrap_getcwd(nullptr, 0); }

char* __wrap_realpath(const char* path, char* to) {
  const ConstructorsInput input;
  if (!is_recorded()) return __real_realpath(path, to);
  return ask_path(Fact::kRealPath, path, to, to != nullptr ? PATH_MAX : 0);
}

char* __wrap_canonicalize_file_name(const char* path) { return __wrap_realpath(path, nullptr); }

ssize_t __wrap_readlinkat(int folder, const char* path, char* to, size_t room) {
  const ConstructorsInput input;
  if (!is_recorded()) return __real_readlinkat(folder, path, to, room);
  const int64_t length = with_whole_path(folder, path, [&](const char* whole) {
    return ask_fact(Fact::kLinkTarget, whole, to, room);
  });
  return or_errno(std::min(length, static_cast<int64_t>(room)));
}

ssize_t __wrap_readlink(const char* path, char* to, size_t room) {
  return __wrap_readlinkat(AT_FDCWD, path, to, room);
}

char* __wrap_getenv(const char* name) {
  const ConstructorsInput input;
  return is_recorded() ? ask_variable(name) : __real_getenv(name);
}

char* __wrap_secure_getenv(const char* name) {
  const ConstructorsInput input;
  return is_recorded() ? ask_variable(name) : __real_secure_getenv(name);
}

int __wrap_setenv(const char* name, const char* value, int replaces) {
  note_constructors_variable(name, value, replaces != 0);
  return is_recorded() ? set_variable(name, value, replaces != 0)
                       : __real_setenv(name, value, replaces);
}

int __wrap_unsetenv(const char* name) {
  note_constructors_variable(name, nullptr, true);
  return is_recorded() ? set_variable(name, nullptr, true) : __real_unsetenv(name);
}

// The process gets a copy, since its environment must not point into the world.
int __wrap_putenv(char* setting) {
  const char* const sign = std::strchr(setting, '=');
  const std::string_view name = sign != nullptr ? std::string_view(setting, sign) : setting;
  const char* const value = sign != nullptr ? sign + 1 : nullptr;
  note_constructors_variable(name, value, true);
  return is_recorded() ? set_variable(name, value, true) : __real_putenv(setting);
}

// Allocators ask for the page's size, which a patch may then do too.
int64_t __wrap_sysconf(int name) {
  if (name == _SC_PAGESIZE) return kPageBytes;
  const ConstructorsInput input;
  if (!is_recorded()) return __real_sysconf(name);
  int64_t value = -1;
  ask_fact(Fact::kSystemValue, ("sysconf " + std::to_string(name)).c_str(), &value, sizeof value);
  return value;
}

int __wrap_get_nprocs() { return static_cast<int>(__wrap_sysconf(_SC_NPROCESSORS_ONLN)); }

int __wrap_uname(utsname* out) {
  const ConstructorsInput input;
  if (!is_recorded()) return __real_uname(out);
  return std::min(to_int(ask_fact(Fact::kSystemNames, "its system", out, sizeof *out)), 0);
}

int __wrap_gethostname(char* to, size_t room) {
  utsname names{};
  if (__wrap_uname(&names) != 0) return -1;
  const size_t bytes = std::strlen(names.nodename) + 1;
  std::memcpy(to, names.nodename, std::min(bytes, room));
  return bytes <= room ? 0 : to_int(-ENAMETOOLONG);
}

pid_t __wrap_getpid() { return id_of(&ProcessIds::process, __real_getpid); }
pid_t __wrap_getppid() { return id_of(&ProcessIds::parent, __real_getppid); }
// Jobs get the first answer too, whichever threads run them.
pid_t __wrap_gettid() { return id_of(&ProcessIds::thread, __real_gettid); }
uid_t __wrap_getuid() { return id_of(&ProcessIds::user, __real_getuid); }
uid_t __wrap_geteuid() { return id_of(&ProcessIds::effective_user, __real_geteuid); }
gid_t __wrap_getgid() { return id_of(&ProcessIds::group, __real_getgid); }
gid_t __wrap_getegid() { return id_of(&ProcessIds::effective_group, __real_getegid); }

// The names that large-file and fortified builds use.
ALIAS(__getcwd_chk, getcwd);
ALIAS(__realpath_chk, realpath);
ALIAS(__readlink_chk, readlink);
ALIAS(__readlinkat_chk, readlinkat);
ALIAS(__gethostname_chk, gethostname);
ALIAS(__sysconf, sysconf);  // Behind PTHREAD_STACK_MIN and CLK_TCK.

}  // extern "C"
}  // namespace tickrec::ingame
