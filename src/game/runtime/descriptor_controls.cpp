// fcntl(), dup(), flock() and their kin: what is done to a descriptor, and not to its file's bytes.
#include <fcntl.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "game/runtime/open_files.hpp"

REAL(fcntl);
REAL(dup);
REAL(dup2);
REAL(flock);
REAL(posix_fadvise);
REAL(fchmod);
REAL(ioctl);
REAL(isatty);

namespace tickrec::ingame {
namespace {

constexpr int kSettableFlags = O_APPEND | O_NONBLOCK;

bool is_standard(int descriptor) { return descriptor >= 0 && descriptor <= STDERR_FILENO; }

// `act` gives a negative errno if it fails. A step can use no other descriptors than its files'.
int on_file(int descriptor, auto act, auto act_outside) {
  if (OpenFile* const file = file_of(descriptor)) return to_int(act(*file));
  return must_be_reproducible() ? to_int(-EBADF) : act_outside();
}

int64_t descriptor_in(int64_t slot) {
  return slot < 0 ? slot : file_in(static_cast<int>(slot)).descriptor();
}

int64_t ask_for_lock(Request request, OpenFile& file, int operation, LockedRange* range = nullptr) {
  if (!process.may_change_world) return -EACCES;
  file.has_locked = true;
  update_duplicates(file);
  return ask_about(request, file, operation, range);
}

// A lock from the first byte is taken for a pid file's.
void note_locked_part(OpenFile& file, const LockedRange& range) {
  const bool is_part = range.length != 0 && range.start != 0;
  file.has_part_to_itself = range.type == F_WRLCK && is_part;
  uint8_t& count = file.parts_locked_to_read;
  if (range.type == F_RDLCK && is_part && file.can_write() && count < UINT8_MAX) ++count;
  if (range.type == F_UNLCK && count > 0) count = is_part ? count - 1 : 0;
}

// Such a lock is the process's, so any descriptor of the file drops it.
void note_all_unlocked(const OpenFile& file) {
  for (int slot = 0; slot < FileHandle::kCount; ++slot) {
    OpenFile& other = file_in(slot);
    if (!other.has_locked || std::strcmp(other.path, file.path) != 0) continue;
    other.has_part_to_itself = false;
    other.parts_locked_to_read = 0;
  }
}

int64_t lock_range(OpenFile& file, int command, struct flock& given) {
  const bool is_from_here = given.l_whence == SEEK_CUR;  // The machine's descriptor is not there.
  LockedRange range{.type = given.l_type,
                    .whence = is_from_here ? SEEK_SET : given.l_whence,
                    .start = given.l_start + (is_from_here ? file.offset : 0),
                    .length = given.l_len,
                    .owner = 0};
  const int64_t result = ask_for_lock(Request::kLockRange, file, command, &range);
  if (result < 0) return result;
  if (command != F_GETLK && command != F_OFD_GETLK) {
    note_locked_part(file, range);
    if (range.type == F_UNLCK && range.whence == SEEK_SET && range.start == 0 &&
        range.length == 0 && (command == F_SETLK || command == F_SETLKW))
      note_all_unlocked(file);
    update_duplicates(file);
    return result;
  }
  given.l_type = static_cast<int16_t>(range.type);
  if (range.type == F_UNLCK) return 0;
  given.l_whence = SEEK_SET;
  given.l_start = range.start;
  given.l_len = range.length;
  given.l_pid = static_cast<pid_t>(range.owner);
  return 0;
}

int64_t control(OpenFile& file, int command, uint64_t argument) {
  switch (command) {
    case F_DUPFD:
    case F_DUPFD_CLOEXEC: {
      const int64_t slot = duplicate_file(file);
      if (slot >= 0) file_in(static_cast<int>(slot)).closes_on_exec = command == F_DUPFD_CLOEXEC;
      return descriptor_in(slot);
    }
    case F_GETFD:
      return file.closes_on_exec ? FD_CLOEXEC : 0;
    case F_SETFD:
      if (!process.may_change_world) return -EACCES;
      file.closes_on_exec = (argument & FD_CLOEXEC) != 0;
      return 0;
    case F_GETFL:
      return file.handle.flags & (O_ACCMODE | kSettableFlags);
    case F_SETFL:
      if (!process.may_change_world) return -EACCES;
      if (file.is_at_end) seek_file(file, 0, SEEK_CUR);  // The next write may need its offset.
      file.handle.flags ^= (file.handle.flags ^ static_cast<int>(argument)) & kSettableFlags;
      update_duplicates(file);
      return 0;
    case F_GETLK:
    case F_SETLK:
    case F_SETLKW:
    case F_OFD_GETLK:
    case F_OFD_SETLK:
    case F_OFD_SETLKW:
      return lock_range(file, command, *reinterpret_cast<struct flock*>(argument));
    default:
      return -EINVAL;
  }
}

int64_t count_unread(const OpenFile& file, int& count) {
  FileStatus status{};
  if (const int64_t known = status_of(file, status); known < 0) return known;
  const int64_t unread = static_cast<int64_t>(status.size) - file.offset;
  count = static_cast<int>(std::clamp<int64_t>(unread, 0, INT_MAX));
  return 0;
}

}  // namespace

extern "C" {

int __wrap_fcntl(int descriptor, int command, uint64_t argument) {
  // The standard streams are the server's too, so they stay as they are.
  if (is_standard(descriptor) && must_be_reproducible()) {
    if (command == F_GETFL) return descriptor == STDIN_FILENO ? O_RDONLY : O_WRONLY;
    return command == F_GETFD || command == F_SETFD || command == F_SETFL ? 0 : to_int(-EINVAL);
  }
  return on_file(
      descriptor, [&](OpenFile& file) { return control(file, command, argument); },
      [&] { return __real_fcntl(descriptor, command, argument); });
}
ALIAS(fcntl64, fcntl);

int __wrap_dup(int descriptor) {
  return on_file(
      descriptor, [](OpenFile& file) { return descriptor_in(duplicate_file(file)); },
      [&] { return __real_dup(descriptor); });
}

int __wrap_dup2(int descriptor, int replaced) {
  const auto replace = [&](OpenFile& file) -> int64_t {
    OpenFile* const other = file_of(replaced);
    if (other == nullptr || other->has_stream || !process.may_change_world) return -EBADF;
    if (other == &file) return replaced;
    const int slot = other->handle.slot;
    close_file(*other);
    return descriptor_in(duplicate_file(file, slot));
  };
  return on_file(descriptor, replace, [&] { return __real_dup2(descriptor, replaced); });
}

int __wrap_flock(int descriptor, int operation) {
  return on_file(
      descriptor, [&](OpenFile& file) { return ask_for_lock(Request::kLock, file, operation); },
      [&] { return __real_flock(descriptor, operation); });
}

int __wrap_lockf(int descriptor, int command, off_t length) {
  struct flock range{};
  range.l_type = command == F_ULOCK ? F_UNLCK : F_WRLCK;
  range.l_whence = SEEK_CUR;
  range.l_len = length;
  const int order = command == F_TEST ? F_GETLK : command == F_LOCK ? F_SETLKW : F_SETLK;
  if (__wrap_fcntl(descriptor, order, reinterpret_cast<uint64_t>(&range)) < 0) return -1;
  return command == F_TEST && range.l_type != F_UNLCK ? to_int(-EACCES) : 0;
}
ALIAS(lockf64, lockf);

int __wrap_posix_fadvise(int descriptor, off_t offset, off_t length, int advice) {
  if (file_of(descriptor) != nullptr || must_be_reproducible()) return 0;
  return __real_posix_fadvise(descriptor, offset, length, advice);
}
ALIAS(posix_fadvise64, posix_fadvise);

int __wrap_fchmod(int descriptor, unsigned permissions) {
  return on_file(
      descriptor,
      [&](OpenFile& file) { return ask_about(Request::kChangeMode, file, permissions); },
      [&] { return __real_fchmod(descriptor, permissions); });
}

// A file stream's in_avail() asks this.
int __wrap_ioctl(int descriptor, uint64_t request, void* argument) {
  if (is_standard(descriptor) && must_be_reproducible()) return to_int(-ENOTTY);
  const auto answer = [&](OpenFile& file) -> int64_t {
    return request == FIONREAD ? count_unread(file, *static_cast<int*>(argument)) : -ENOTTY;
  };
  return on_file(descriptor, answer, [&] { return __real_ioctl(descriptor, request, argument); });
}

int __wrap_isatty(int descriptor) {
  if (!must_be_reproducible()) return __real_isatty(descriptor);
  errno = ENOTTY;
  return 0;
}

}  // extern "C"
}  // namespace tickrec::ingame
