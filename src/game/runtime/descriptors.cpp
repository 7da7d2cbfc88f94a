// open(), read(), stat() and their kin, on the files of open_files.hpp. In an OutsideWorld scope,
// and on another thread, a path is the machine's own.
#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <span>
#include <utility>

#include "game/runtime/constructors_input.hpp"
#include "game/runtime/constructors_output.hpp"
#include "game/runtime/open_files.hpp"

REAL(close);
REAL(read);
REAL(pread);
REAL(write);
REAL(pwrite);
REAL(writev);
REAL(lseek);
REAL(fsync);
REAL(fstat);
REAL(fstatat);
REAL(readv);
REAL(preadv);
REAL(pwritev);
REAL(ftruncate);
REAL(posix_fallocate);
REAL(sendfile);
REAL(vdprintf);

namespace tickrec::ingame {
namespace {

// A step can use no other descriptors than its files', the standard three and those that an
// engine's constructors opened. Its input is empty, and its output seems to arrive.
int64_t read_other(int descriptor) { return or_errno(descriptor == STDIN_FILENO ? 0 : -EBADF); }

int64_t seems_to_work(int64_t result, const auto& act) {
  const int games_errno = errno;
  act();
  errno = games_errno;
  return result;
}

int64_t change_other(int descriptor, size_t result, const auto& act) {
  if (!is_constructors_descriptor(descriptor)) return or_errno(-EBADF);
  return seems_to_work(static_cast<int64_t>(result), act);
}

int64_t write_other(int descriptor, const void* from, size_t size) {
  const auto act = [&] { __real_write(descriptor, from, size); };
  const bool is_console = descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO;
  return is_console ? seems_to_work(static_cast<int64_t>(size), act)
                    : change_other(descriptor, size, act);
}

int64_t at_offset(OpenFile& file, off_t offset, auto transfer) {
  if (offset < 0) return or_errno(-EINVAL);
  const int64_t kept = std::exchange(file.offset, offset);
  const bool was_at_end = file.is_at_end;
  file.is_at_end = false;
  const int64_t count = transfer();
  file.offset = kept;
  file.is_at_end = was_at_end;
  update_duplicates(file);
  return or_errno(count);
}

bool is_machines(int descriptor) {
  return file_of(descriptor) == nullptr && !must_be_reproducible();
}

// `transfer` is given a part, and how many bytes came before it.
ssize_t part_by_part(std::span<const iovec> parts, auto transfer) {
  ssize_t total = 0;
  for (const iovec& part : parts) {
    const ssize_t count = transfer(part, total);
    if (count < 0) return total > 0 ? total : -1;
    total += count;
    if (static_cast<size_t>(count) < part.iov_len) break;
  }
  return total;
}

int64_t describe(int64_t result, const char* path, const FileStatus& status, struct stat* out) {
  if (result < 0) return result;
  constexpr int64_t kSecondNs = 1'000'000'000;
  constexpr uint64_t kSectorBytes = 512;
  std::memset(out, 0, sizeof *out);
  out->st_dev = status.device;
  out->st_ino = status.inode;
  // An asset has none, and nor has a file in an older log. Engines tell files apart by this.
  for (; status.inode == 0 && *path != '\0'; ++path)
    out->st_ino = out->st_ino * 131 + static_cast<unsigned char>(*path);
  out->st_mode = status.mode;
  out->st_nlink = status.inode != 0 ? status.links : 1;
  out->st_size = static_cast<off_t>(status.size);
  out->st_blksize = kPageBytes;
  out->st_blocks = static_cast<blkcnt_t>(round_up(status.size, kSectorBytes) / kSectorBytes);
  out->st_mtim = {status.modified_unix_ns / kSecondNs, status.modified_unix_ns % kSecondNs};
  out->st_atim = out->st_ctim = out->st_mtim;
  return 0;
}

int open_at(int folder, const char* path, int flags, unsigned permissions) {
  const ConstructorsInput input(folder, path, flags);
  if (!must_be_reproducible()) return open_in_process(folder, path, flags, permissions);
  const int slot = to_int(with_whole_path(
      folder, path, [&](const char* whole) { return open_file(whole, flags, permissions); }));
  return slot < 0 ? -1 : file_in(slot).descriptor();
}

// The caller passes the last argument only for a file that may be new.
unsigned permissions_for(int flags, unsigned last) { return (flags & O_CREAT) != 0 ? last : 0; }

}  // namespace

extern "C" {

int __wrap_openat(int folder, const char* path, int flags, unsigned last) {
  return open_at(folder, path, flags, permissions_for(flags, last));
}

int __wrap_open(const char* path, int flags, unsigned last) {
  return __wrap_openat(AT_FDCWD, path, flags, last);
}

int __wrap_creat(const char* path, unsigned permissions) {
  return open_at(AT_FDCWD, path, O_WRONLY | O_CREAT | O_TRUNC, permissions);
}

int __wrap_close(int descriptor) {
  OpenFile* const file = file_of(descriptor);
  if (file != nullptr) return close_file(*file), 0;
  const auto act = [&] { return note_closed_in_process(descriptor), __real_close(descriptor); };
  return must_be_reproducible() ? static_cast<int>(change_other(descriptor, 0, act)) : act();
}

ssize_t __wrap_read(int descriptor, void* to, size_t size) {
  if (OpenFile* const file = file_of(descriptor)) return or_errno(read_file(*file, to, size));
  return must_be_reproducible() ? read_other(descriptor) : __real_read(descriptor, to, size);
}

// std::__basic_file::xsgetn(). A file stream that is filling its buffer is given one line, so that
// the log has little that the game never reads.
ssize_t __wrap__ZNSt12__basic_fileIcE6xsgetnEPcl(std::__basic_file<char>* stream, char* to,
                                                 ssize_t size) {
  constexpr ssize_t kBufferBytes = BUFSIZ - 1;
  OpenFile* const file = file_of(stream->fd());
  if (file != nullptr && size == kBufferBytes)
    return or_errno(read_some(*file, to, size, Extent::kLine));
  return TEMP_FAILURE_RETRY(__wrap_read(stream->fd(), to, size));
}

ssize_t __wrap_pread(int descriptor, void* to, size_t size, off_t offset) {
  if (OpenFile* const file = file_of(descriptor))
    return at_offset(*file, offset, [&] { return read_file(*file, to, size); });
  return must_be_reproducible() ? or_errno(-EBADF) : __real_pread(descriptor, to, size, offset);
}

ssize_t __wrap_write(int descriptor, const void* from, size_t size) {
  if (OpenFile* const file = file_of(descriptor)) return or_errno(write_file(*file, from, size));
  return must_be_reproducible() ? write_other(descriptor, from, size)
                                : __real_write(descriptor, from, size);
}

ssize_t __wrap_pwrite(int descriptor, const void* from, size_t size, off_t offset) {
  if (OpenFile* const file = file_of(descriptor)) {
    // This too may append, and must leave the position where the last write() did.
    if (file->is_at_end) seek_file(*file, 0, SEEK_CUR);
    return at_offset(*file, offset, [&] { return write_file(*file, from, size); });
  }
  const auto act = [&] { return __real_pwrite(descriptor, from, size, offset); };
  return must_be_reproducible() ? change_other(descriptor, size, act) : act();
}

ssize_t __wrap_readv(int descriptor, const iovec* parts, int count) {
  if (is_machines(descriptor)) return __real_readv(descriptor, parts, count);
  return part_by_part({parts, parts + count}, [&](const iovec& part, off_t) {
    return __wrap_read(descriptor, part.iov_base, part.iov_len);
  });
}

ssize_t __wrap_writev(int descriptor, const iovec* parts, int count) {
  if (is_machines(descriptor)) return __real_writev(descriptor, parts, count);
  return part_by_part({parts, parts + count}, [&](const iovec& part, off_t) {
    return __wrap_write(descriptor, part.iov_base, part.iov_len);
  });
}

ssize_t __wrap_preadv(int descriptor, const iovec* parts, int count, off_t offset) {
  if (is_machines(descriptor)) return __real_preadv(descriptor, parts, count, offset);
  return part_by_part({parts, parts + count}, [&](const iovec& part, off_t done) {
    return __wrap_pread(descriptor, part.iov_base, part.iov_len, offset + done);
  });
}

ssize_t __wrap_pwritev(int descriptor, const iovec* parts, int count, off_t offset) {
  if (is_machines(descriptor)) return __real_pwritev(descriptor, parts, count, offset);
  return part_by_part({parts, parts + count}, [&](const iovec& part, off_t done) {
    return __wrap_pwrite(descriptor, part.iov_base, part.iov_len, offset + done);
  });
}

int __wrap_vdprintf(int descriptor, const char* format, va_list arguments) {
  if (is_machines(descriptor)) return __real_vdprintf(descriptor, format, arguments);
  char* text = nullptr;
  const int length = vasprintf(&text, format, arguments);
  const ssize_t written = length < 0 ? -1 : __wrap_write(descriptor, text, length);
  std::free(text);
  return static_cast<int>(written);
}

int __wrap___vdprintf_chk(int descriptor, int /*checks*/, const char* format, va_list arguments) {
  return __wrap_vdprintf(descriptor, format, arguments);
}

int __wrap_dprintf(int descriptor, const char* format, ...) {
  RETURN_WITH_ARGUMENTS(__wrap_vdprintf(descriptor, format, arguments));
}

int __wrap___dprintf_chk(int descriptor, int /*checks*/, const char* format, ...) {
  RETURN_WITH_ARGUMENTS(__wrap_vdprintf(descriptor, format, arguments));
}

// std::filesystem::copy_file() ends in this.
ssize_t __wrap_sendfile(int to, int from, off_t* offset, size_t size) {
  OpenFile *const source = file_of(from), *const target = file_of(to);
  if (source == nullptr || target == nullptr) {
    const bool is_refused = must_be_reproducible() || source != target;
    return is_refused ? or_errno(-EINVAL) : __real_sendfile(to, from, offset, size);
  }
  const auto copy = [&] { return copy_between(*source, *target, size); };
  if (offset == nullptr) return or_errno(copy());
  const int64_t count = at_offset(*source, *offset, copy);
  if (count > 0) *offset += count;
  return count;
}

int __wrap_ftruncate(int descriptor, off_t size) {
  if (OpenFile* const file = file_of(descriptor)) return to_int(resize_file(*file, size));
  const auto act = [&] { return __real_ftruncate(descriptor, size); };
  return must_be_reproducible() ? static_cast<int>(change_other(descriptor, 0, act)) : act();
}

off_t __wrap_lseek(int descriptor, off_t offset, int whence) {
  if (OpenFile* const file = file_of(descriptor)) return or_errno(seek_file(*file, offset, whence));
  return must_be_reproducible() ? or_errno(-ESPIPE) : __real_lseek(descriptor, offset, whence);
}

int __wrap_fsync(int descriptor) {
  if (const OpenFile* const file = file_of(descriptor)) return to_int(sync_file(*file));
  const auto act = [&] { return __real_fsync(descriptor); };
  if (!must_be_reproducible()) return act();
  return is_constructors_descriptor(descriptor) ? static_cast<int>(seems_to_work(0, act)) : 0;
}

int __wrap_fstat(int descriptor, struct stat* out) {
  if (const OpenFile* const file = file_of(descriptor)) {
    FileStatus status{};
    return to_int(describe(status_of(*file, status), file->path, status, out));
  }
  return must_be_reproducible() ? to_int(-EBADF) : __real_fstat(descriptor, out);
}

// The file gets its size, but the disk reserves nothing. The result is an errno.
int __wrap_posix_fallocate(int descriptor, off_t offset, off_t length) {
  if (is_machines(descriptor)) return __real_posix_fallocate(descriptor, offset, length);
  struct stat status{};
  off_t end = 0;
  if (offset < 0 || length <= 0 || __builtin_add_overflow(offset, length, &end)) return EINVAL;
  if (__wrap_fstat(descriptor, &status) != 0) return errno;
  return end <= status.st_size || __wrap_ftruncate(descriptor, end) == 0 ? 0 : errno;
}

int __wrap_fstatat(int folder, const char* path, struct stat* out, int flags) {
  const ConstructorsInput input(folder, path);
  if (!must_be_reproducible()) {
    return act_in_process(folder, path, [&](int in, const char* name) {
      return __real_fstatat(in, name, out, flags);
    });
  }
  if (*path == '\0' && (flags & AT_EMPTY_PATH) != 0) return __wrap_fstat(folder, out);
  return to_int(with_whole_path(folder, path, [&](const char* whole) {
    FileStatus status{};
    const int64_t known = status_of(whole, (flags & AT_SYMLINK_NOFOLLOW) == 0, status);
    return describe(known, whole, status, out);
  }));
}

int __wrap_stat(const char* path, struct stat* out) {
  return __wrap_fstatat(AT_FDCWD, path, out, 0);
}

int __wrap_lstat(const char* path, struct stat* out) {
  return __wrap_fstatat(AT_FDCWD, path, out, AT_SYMLINK_NOFOLLOW);
}

// The names that large-file and fortified builds use.
ALIAS(open64, open);
ALIAS(__open_2, open);
ALIAS(__open64_2, open);
ALIAS(openat64, openat);
ALIAS(__openat_2, openat);
ALIAS(__openat64_2, openat);
ALIAS(creat64, creat);
ALIAS(__read_chk, read);
ALIAS(pread64, pread);
ALIAS(__pread_chk, pread);
ALIAS(__pread64_chk, pread);
ALIAS(pwrite64, pwrite);
ALIAS(preadv64, preadv);
ALIAS(pwritev64, pwritev);
ALIAS(posix_fallocate64, posix_fallocate);
ALIAS(lseek64, lseek);
ALIAS(fdatasync, fsync);
ALIAS(fstat64, fstat);
ALIAS(stat64, stat);
ALIAS(lstat64, lstat);
ALIAS(fstatat64, fstatat);
ALIAS(sendfile64, sendfile);
ALIAS(ftruncate64, ftruncate);

}  // extern "C"
}  // namespace tickrec::ingame
