// What a game does to a file by its name, and its working folder. In an OutsideWorld scope, and on
// another thread, a path is the machine's own.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <cstdio>
#include <cstring>
#include <string_view>

#include "game/runtime/constructors_input.hpp"
#include "game/runtime/constructors_output.hpp"
#include "game/runtime/open_files.hpp"
#include "game/runtime/process_settings.hpp"

REAL(faccessat);
REAL(mkdirat);
REAL(unlinkat);
REAL(renameat);
REAL(fchmodat);
REAL(link);
REAL(symlink);
REAL(truncate);
REAL(umask);
REAL(chdir);
REAL(fchdir);

namespace tickrec::ingame {
namespace {

int change_at(int folder, const char* path, Request request, uint64_t number) {
  return to_int(with_whole_path(
      folder, path, [&](const char* whole) { return ask_about(request, whole, number); }));
}

// openat() and its kin go by an open folder's path, which must lead to it from anywhere.
void make_open_folders_absolute() {
  for (int slot = 0; slot < FileHandle::kCount; ++slot) {
    OpenFile& folder = file_in(slot);
    if (folder.kind != OpenFile::Kind::kFolder || folder.path[0] == '/') continue;
    char here[OpenFile::kPathBytes] = {}, whole[OpenFile::kPathBytes] = {};
    if (getcwd(here, sizeof here) == nullptr) continue;
    const int length = std::snprintf(whole, sizeof whole, "%s/%s", here, folder.path);
    if (static_cast<size_t>(length) < sizeof whole) std::memcpy(folder.path, whole, sizeof whole);
  }
}

using Path = std::array<char, OpenFile::kPathBytes>;

// False if there is none, or it is too long.
bool find_real_path(const char* path, Path& real) {
  real = {};
  const int64_t length = ask_loader(Request::kFact, path, static_cast<uint64_t>(Fact::kRealPath),
                                    real.data(), real.size() - 1);
  return length >= 0 && static_cast<size_t>(length) < real.size();
}

// Gives each open folder that is at or below `path` its real path, and returns a bit for its slot.
// `real` is then that of `path`. It asks the machine nothing unless some folder is open.
uint64_t open_folders_within(const char* path, Path& real) {
  uint64_t slots = 0;
  for (int slot = 0; slot < FileHandle::kCount; ++slot) {
    OpenFile& folder = file_in(slot);
    if (folder.kind != OpenFile::Kind::kFolder) continue;
    if (FileStatus status{};
        real[0] == '\0' && (status_of(path, false, status) < 0 || !S_ISDIR(status.mode) ||
                            !find_real_path(path, real))) {
      return 0;
    }
    const size_t length = std::strlen(real.data());
    Path own;
    if (!find_real_path(folder.path, own) || std::strncmp(own.data(), real.data(), length) != 0 ||
        (own[length] != '\0' && own[length] != '/')) {
      continue;
    }
    std::memcpy(folder.path, own.data(), own.size());
    slots |= uint64_t{1} << slot;
  }
  return slots;
}

std::string_view last_part(std::string_view path) { return path.substr(path.rfind('/') + 1); }

// A bit for the slot of each open file that has that path.
uint64_t open_files_at(const char* path) {
  uint64_t slots = 0;
  for (int slot = 0; slot < FileHandle::kCount; ++slot) {
    const OpenFile& file = file_in(slot);
    if (file.kind != OpenFile::Kind::kFile || last_part(file.path) != last_part(path)) continue;
    FileStatus named{}, opened{};
    if (std::strcmp(file.path, path) == 0 ||
        (status_of(path, false, named) == 0 && status_of(file, opened) == 0 && named.inode != 0 &&
         named.inode == opened.inode && named.device == opened.device)) {
      slots |= uint64_t{1} << slot;
    }
  }
  return slots;
}

int64_t remove_path(const char* path, int flags) {
  const int64_t result = ask_about(Request::kRemove, path, flags);
  for (int slot = 0; result == 0 && slot < FileHandle::kCount; ++slot) {
    OpenFile& file = file_in(slot);
    if (file.kind == OpenFile::Kind::kFile && std::strcmp(file.path, path) == 0)
      file.is_removed = true;
  }
  return result;
}

// What is written to them must count as a change to the file of that name.
void rename_open_files(uint64_t slots, const char* path) {
  for (; slots != 0 && std::strlen(path) < OpenFile::kPathBytes; slots &= slots - 1) {
    OpenFile& file = file_in(std::countr_zero(slots));
    if (ask_loader(Request::kFollow, path, 0, nullptr, 0, &file.handle) == 0)
      std::strncpy(file.path, path, sizeof file.path - 1);
  }
}

// An open folder follows its own renaming, and that of any folder above it.
int64_t rename_path(const char* from, const char* to) {
  if (!process.may_change_world) return -EACCES;
  Path old_path{}, new_path;
  const uint64_t slots = open_folders_within(from, old_path);
  const uint64_t files = open_files_at(from);
  const int64_t result = ask_about(Request::kRename, from, 0, to);
  if (result == 0) rename_open_files(files, to);
  if (result < 0 || slots == 0 || !find_real_path(to, new_path)) return result;
  for (uint64_t rest = slots; rest != 0; rest &= rest - 1) {
    OpenFile& folder = file_in(std::countr_zero(rest));
    Path whole{};
    const int length = std::snprintf(whole.data(), whole.size(), "%s%s", new_path.data(),
                                     folder.path + std::strlen(old_path.data()));
    if (static_cast<size_t>(length) < whole.size())
      std::memcpy(folder.path, whole.data(), whole.size());
  }
  return result;
}

// A live room's process really moves. A re-run need not, since readings go by the path as given.
int change_folder(const char* path) {
  if (!process.may_change_world) return to_int(-EACCES);
  make_open_folders_absolute();
  const int64_t result = ask_about(Request::kChangeFolder, path, 0);
  if (result == 0) note_working_folder(path);
  return to_int(result);
}

}  // namespace

extern "C" {

[[gnu::retain, gnu::used]] const char* tickrec_removed_file() {
  for (int slot = 0; slot < FileHandle::kCount; ++slot) {
    if (const OpenFile& file = file_in(slot); file.is_removed && file.can_read()) return file.path;
  }
  return nullptr;
}

int __wrap_faccessat(int folder, const char* path, int access, int flags) {
  const ConstructorsInput input(folder, path);
  if (!must_be_reproducible()) {
    return act_in_process(folder, path, [&](int in, const char* name) {
      return __real_faccessat(in, name, access, flags);
    });
  }
  return to_int(with_whole_path(folder, path,
                                [&](const char* whole) { return check_access(whole, access); }));
}

int __wrap_mkdirat(int folder, const char* path, unsigned permissions) {
  if (!must_be_reproducible()) {
    if (const auto done = change_elsewhere(Request::kMakeFolder, folder, path, permissions))
      return *done;
    return act_in_process(folder, path, [&](int in, const char* name) {
      return __real_mkdirat(in, name, permissions);
    });
  }
  return change_at(folder, path, Request::kMakeFolder, permissions);
}

int __wrap_unlinkat(int folder, const char* path, int flags) {
  if (!must_be_reproducible()) {
    if (const auto done = change_elsewhere(Request::kRemove, folder, path, flags)) return *done;
    return act_in_process(
        folder, path, [&](int in, const char* name) { return __real_unlinkat(in, name, flags); });
  }
  return to_int(
      with_whole_path(folder, path, [&](const char* whole) { return remove_path(whole, flags); }));
}

int __wrap_fchmodat(int folder, const char* path, unsigned permissions, int flags) {
  if (!must_be_reproducible()) {
    if (const auto done = change_elsewhere(Request::kChangeMode, folder, path, permissions))
      return *done;
    return act_in_process(folder, path, [&](int in, const char* name) {
      return __real_fchmodat(in, name, permissions, flags);
    });
  }
  return flags == 0 ? change_at(folder, path, Request::kChangeMode, permissions)
                    : to_int(-EOPNOTSUPP);
}

int __wrap_renameat(int folder, const char* path, int new_folder, const char* new_path) {
  if (!must_be_reproducible()) {
    return act_in_process(folder, path, [&](int in, const char* from) {
      return act_in_process(new_folder, new_path, [&](int new_in, const char* to) {
        const auto done =
            new_in == AT_FDCWD ? change_elsewhere(Request::kRename, in, from, 0, to) : std::nullopt;
        return done ? *done : __real_renameat(in, from, new_in, to);
      });
    });
  }
  return to_int(with_whole_path(folder, path, [&](const char* from) {
    return with_whole_path(new_folder, new_path,
                           [&](const char* to) { return rename_path(from, to); });
  }));
}

int __wrap_access(const char* path, int access) {
  return __wrap_faccessat(AT_FDCWD, path, access, 0);
}

int __wrap_mkdir(const char* path, unsigned permissions) {
  return __wrap_mkdirat(AT_FDCWD, path, permissions);
}

int __wrap_unlink(const char* path) { return __wrap_unlinkat(AT_FDCWD, path, 0); }
int __wrap_rmdir(const char* path) { return __wrap_unlinkat(AT_FDCWD, path, AT_REMOVEDIR); }

int __wrap_remove(const char* path) {
  if (__wrap_unlink(path) == 0) return 0;
  return errno == EISDIR ? __wrap_rmdir(path) : -1;
}

int __wrap_chmod(const char* path, unsigned permissions) {
  return __wrap_fchmodat(AT_FDCWD, path, permissions, 0);
}

int __wrap_rename(const char* path, const char* new_path) {
  return __wrap_renameat(AT_FDCWD, path, AT_FDCWD, new_path);
}

int __wrap_link(const char* target, const char* path) {
  if (must_be_reproducible()) return to_int(ask_about(Request::kMakeLink, path, 1, target));
  const auto done = change_elsewhere(Request::kMakeLink, AT_FDCWD, path, 1, target);
  return done ? *done : __real_link(target, path);
}

int __wrap_symlink(const char* target, const char* path) {
  if (must_be_reproducible()) return to_int(ask_about(Request::kMakeLink, path, 0, target));
  const auto done = change_elsewhere(Request::kMakeLink, AT_FDCWD, path, 0, target);
  return done ? *done : __real_symlink(target, path);
}

int __wrap_truncate(const char* path, off_t size) {
  if (!must_be_reproducible()) {
    const std::optional<int> other = open_elsewhere(AT_FDCWD, path, O_WRONLY, 0);
    if (!other) return __real_truncate(path, size);
    const int result = *other < 0 ? -1 : ftruncate(*other, size);
    if (*other >= 0) close(*other);
    return result;
  }
  const int slot = to_int(open_file(path, O_WRONLY, 0));
  if (slot < 0) return -1;
  const int64_t result = resize_file(file_in(slot), size);
  close_file(file_in(slot));
  return to_int(result);
}
ALIAS(truncate64, truncate);

mode_t __wrap_umask(mode_t mask) {
  if (!must_be_reproducible() || !process.may_change_world) return __real_umask(mask);
  return static_cast<mode_t>(ask_about(Request::kSetMask, "its umask", mask));
}

int __wrap_chdir(const char* path) {
  return must_be_reproducible() ? change_folder(path) : __real_chdir(path);
}

int __wrap_fchdir(int descriptor) {
  if (!must_be_reproducible()) {
    return act_in_process(descriptor, ".", [](int in, const char* name) {
      return in == AT_FDCWD ? __real_chdir(name) : __real_fchdir(in);
    });
  }
  OpenFile* const folder = file_of(descriptor);
  if (folder == nullptr) return to_int(-EBADF);
  find_folder_again(*folder);
  return change_folder(folder->path);
}

}  // extern "C"
}  // namespace tickrec::ingame
