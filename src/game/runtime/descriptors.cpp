// open(), read(), stat() and their kin, on the files of open_files.hpp. In an OutsideWorld scope,
// and on another thread, a path is the machine's own.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <span>
#include <utility>

#include "game/runtime/open_files.hpp"

REAL(openat);
REAL(close);
REAL(read);
REAL(pread);
REAL(write);
REAL(pwrite);
REAL(writev);
REAL(lseek);
REAL(fsync);
REAL(fstat);
REAL(stat);
REAL(lstat);
REAL(access);
REAL(mkdir);
REAL(unlink);
REAL(rmdir);
REAL(rename);

namespace tickrec::ingame {
namespace {

int to_int(int64_t result) { return static_cast<int>(or_errno(result)); }

// A step can use no other descriptors than its files' and the standard three. Its input is empty,
// and its output seems to arrive.
int64_t read_other(int descriptor) { return or_errno(descriptor == STDIN_FILENO ? 0 : -EBADF); }

int64_t write_other(int descriptor, const void* from, size_t size) {
  if (descriptor != STDOUT_FILENO && descriptor != STDERR_FILENO) return or_errno(-EBADF);
  const int games_errno = errno;
  __real_write(descriptor, from, size);
  errno = games_errno;
  return static_cast<int64_t>(size);
}

int64_t at_offset(OpenFile& file, off_t offset, auto transfer) {
  if (offset < 0) return or_errno(-EINVAL);
  const int64_t kept = std::exchange(file.offset, offset);
  const int64_t count = transfer();
  file.offset = kept;
  return or_errno(count);
}

int describe(int64_t result, const char* path, const FileStatus& status, struct stat* out) {
  if (result < 0) return to_int(result);
  constexpr int64_t kSecondNs = 1'000'000'000;
  constexpr uint64_t kSectorBytes = 512;
  std::memset(out, 0, sizeof *out);
  // Engines tell files apart by this.
  for (; *path != '\0'; ++path) out->st_ino = out->st_ino * 131 + static_cast<unsigned char>(*path);
  out->st_mode = status.mode;
  out->st_nlink = 1;
  out->st_size = static_cast<off_t>(status.size);
  out->st_blksize = kPageBytes;
  out->st_blocks = static_cast<blkcnt_t>(round_up(status.size, kSectorBytes) / kSectorBytes);
  out->st_mtim = {status.modified_unix_ns / kSecondNs, status.modified_unix_ns % kSecondNs};
  out->st_atim = out->st_ctim = out->st_mtim;
  return 0;
}

int describe_path(const char* path, bool follows_links, struct stat* out) {
  FileStatus status{};
  return describe(status_of(path, follows_links, status), path, status, out);
}

int open_at(int folder, const char* path, int flags, unsigned permissions) {
  if (!must_be_reproducible()) return __real_openat(folder, path, flags, permissions);
  char joined[OpenFile::kPathBytes + 1] = {};  // One that is cut is still too long.
  if (folder != AT_FDCWD && *path != '/') {
    const OpenFile* const parent = file_of(folder);
    if (parent == nullptr) return to_int(-EBADF);
    if (std::snprintf(joined, sizeof joined, "%s/%s", parent->path, path) < 0) return -1;
    path = joined;
  }
  const int slot = to_int(open_file(path, flags, permissions));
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
  if (file == nullptr) return must_be_reproducible() ? to_int(-EBADF) : __real_close(descriptor);
  close_file(*file);
  return 0;
}

ssize_t __wrap_read(int descriptor, void* to, size_t size) {
  if (OpenFile* const file = file_of(descriptor)) return or_errno(read_file(*file, to, size));
  return must_be_reproducible() ? read_other(descriptor) : __real_read(descriptor, to, size);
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
  if (OpenFile* const file = file_of(descriptor))
    return at_offset(*file, offset, [&] { return write_file(*file, from, size); });
  return must_be_reproducible() ? or_errno(-EBADF) : __real_pwrite(descriptor, from, size, offset);
}

ssize_t __wrap_writev(int descriptor, const iovec* parts, int count) {
  if (file_of(descriptor) == nullptr && !must_be_reproducible())
    return __real_writev(descriptor, parts, count);
  ssize_t total = 0;
  for (const iovec& part : std::span(parts, count)) {
    if (__wrap_write(descriptor, part.iov_base, part.iov_len) < 0) return -1;
    total += static_cast<ssize_t>(part.iov_len);
  }
  return total;
}

off_t __wrap_lseek(int descriptor, off_t offset, int whence) {
  if (OpenFile* const file = file_of(descriptor)) return or_errno(seek_file(*file, offset, whence));
  return must_be_reproducible() ? or_errno(-ESPIPE) : __real_lseek(descriptor, offset, whence);
}

// A step does not wait for the disk to have a log.
int __wrap_fsync(int descriptor) {
  return file_of(descriptor) != nullptr || must_be_reproducible() ? 0 : __real_fsync(descriptor);
}

int __wrap_fstat(int descriptor, struct stat* out) {
  if (const OpenFile* const file = file_of(descriptor)) {
    FileStatus status{};
    return describe(status_of(*file, status), file->path, status, out);
  }
  return must_be_reproducible() ? to_int(-EBADF) : __real_fstat(descriptor, out);
}

int __wrap_stat(const char* path, struct stat* out) {
  return must_be_reproducible() ? describe_path(path, true, out) : __real_stat(path, out);
}

int __wrap_lstat(const char* path, struct stat* out) {
  return must_be_reproducible() ? describe_path(path, false, out) : __real_lstat(path, out);
}

int __wrap_access(const char* path, int access) {
  return must_be_reproducible() ? to_int(check_access(path, access)) : __real_access(path, access);
}

int __wrap_mkdir(const char* path, unsigned permissions) {
  return must_be_reproducible() ? to_int(ask_about(Request::kMakeFolder, path, permissions))
                                : __real_mkdir(path, permissions);
}

int __wrap_unlink(const char* path) {
  return must_be_reproducible() ? to_int(ask_about(Request::kRemove, path, 0))
                                : __real_unlink(path);
}

int __wrap_rmdir(const char* path) {
  return must_be_reproducible() ? to_int(ask_about(Request::kRemove, path, AT_REMOVEDIR))
                                : __real_rmdir(path);
}

int __wrap_remove(const char* path) {
  if (__wrap_unlink(path) == 0) return 0;
  return errno == EISDIR ? __wrap_rmdir(path) : -1;
}

int __wrap_rename(const char* path, const char* new_path) {
  return must_be_reproducible() ? to_int(ask_about(Request::kRename, path, 0, new_path))
                                : __real_rename(path, new_path);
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
ALIAS(lseek64, lseek);
ALIAS(fdatasync, fsync);
ALIAS(fstat64, fstat);
ALIAS(stat64, stat);
ALIAS(lstat64, lstat);

}  // extern "C"
}  // namespace tickrec::ingame
