// What a server can learn of its process, and do to it. It has no children and no terminal.
#include <sys/resource.h>
#include <sys/timeb.h>
#include <sys/times.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

#include "game/runtime/open_files.hpp"
#include "game/server/descriptor.hpp"
#include "game/server/refused_calls.hpp"
#include "game/server/settings.hpp"

RUNTIME(readlink);
RUNTIME(realpath);

namespace tickrec::ingame {
namespace {

// The machine would name tickrec.
bool names_program(const char* path) {
  const std::string_view text = path;
  return text == "/proc/self/exe" || (text.starts_with("/proc/") && text.ends_with("/exe") &&
                                      text == "/proc/" + std::to_string(getpid()) + "/exe");
}

}  // namespace

extern "C" {

#define REFUSE(name, result)        \
  int64_t __wrap_##name() {         \
    errno = -refuse(#name, ENOSYS); \
    return result;                  \
  }
TICKREC_REFUSED_CALLS(REFUSE)

int __wrap_wait() { return to_int(-ECHILD); }
ALIAS(waitpid, wait);
ALIAS(wait3, wait);
ALIAS(wait4, wait);
ALIAS(pclose, wait);

int __wrap_tcgetattr() { return to_int(-ENOTTY); }
ALIAS(tcsetattr, tcgetattr);
ALIAS(tcflush, tcgetattr);
ALIAS(tcgetpgrp, tcgetattr);
char* __wrap_ttyname() { return errno = ENOTTY, nullptr; }
ALIAS(getlogin, ttyname);
pid_t __wrap_getpgrp() { return getpid(); }
int __wrap_getdtablesize() { return kMostDescriptors; }

// Local time is UTC.
const char* __wrap_tzname[] = {"GMT", "GMT"};
int64_t __wrap_timezone = 0;
int __wrap_daylight = 0;

int __wrap_ftime(timeb* out) {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  *out = {now.tv_sec, static_cast<uint16_t>(now.tv_nsec / 1'000'000)};
  return 0;
}

clock_t __wrap_times(tms* out) {
  constexpr int64_t kTicksPerSecond = 100;
  if (out != nullptr) *out = {clock() / (CLOCKS_PER_SEC / kTicksPerSecond)};
  return now_ns() / (1'000'000'000 / kTicksPerSecond);
}

// The world's heap has no settings, and a mark keeps whatever a server would lock in memory.
int __wrap_mallopt() { return 1; }
int __wrap_malloc_trim() { return 0; }
ALIAS(mlock, malloc_trim);
ALIAS(munlock, malloc_trim);
ALIAS(mlockall, malloc_trim);

ssize_t __wrap_readlink(const char* path, char* to, size_t room) {
  if (!names_program(path)) return __runtime_readlink(path, to, room);
  return static_cast<ssize_t>(std::string_view(program_path).copy(to, room));
}
ALIAS(__readlink_chk, readlink);

char* __wrap_realpath(const char* path, char* to) {
  return __runtime_realpath(names_program(path) ? program_path : path, to);
}
ALIAS(__realpath_chk, realpath);

int __wrap_getrlimit(int resource, rlimit* limit) {
  limit->rlim_cur = limit->rlim_max = resource == RLIMIT_NOFILE  ? kMostDescriptors
                                      : resource == RLIMIT_STACK ? kStackBytes
                                                                 : RLIM_INFINITY;
  return 0;
}
ALIAS(getrlimit64, getrlimit);

// No limit is enforced.
int __wrap_setrlimit(int resource, const rlimit* limit) {
  return resource == RLIMIT_NOFILE && limit->rlim_cur > kMostDescriptors ? to_int(-EPERM) : 0;
}
ALIAS(setrlimit64, setrlimit);

int __wrap_getrusage(int /*who*/, rusage* usage) {
  const clock_t worked = clock();
  *usage = {.ru_utime = {worked / CLOCKS_PER_SEC, worked % CLOCKS_PER_SEC}};
  return 0;
}

// The room keeps its priority, and a stack's frames stay unknown: a patch would change them.
int __wrap_nice() { return 0; }
ALIAS(getpriority, nice);
ALIAS(setpriority, nice);
ALIAS(backtrace, nice);
ALIAS(backtrace_symbols_fd, nice);
char** __wrap_backtrace_symbols() { return static_cast<char**>(std::calloc(1, sizeof(char*))); }

const char* __wrap_strsignal(int number) {
  thread_local std::array<char, 24> text;
  std::snprintf(text.data(), text.size(), "Signal %d", number);
  return text.data();
}

// libc's may give a text of its own.
const char* __wrap_dirname(char* path) {
  const std::string_view whole = path != nullptr ? path : "";
  const size_t slash = whole.rfind('/', whole.find_last_not_of('/'));
  if (slash == std::string_view::npos) return ".";
  const size_t last = whole.find_last_not_of('/', slash);
  path[last != std::string_view::npos ? last + 1 : 1] = '\0';
  return path;
}

}  // extern "C"
}  // namespace tickrec::ingame
