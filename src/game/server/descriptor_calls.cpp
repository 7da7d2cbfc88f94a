// read(), fcntl() and their kin, for the descriptors of descriptor.hpp. Files go on to the runtime.
#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdarg>
#include <cstdlib>

#include "game/runtime/open_files.hpp"
#include "game/server/file_locks.hpp"
#include "game/server/named_pipes.hpp"
#include "game/server/socket.hpp"

RUNTIME(read);
RUNTIME(readv);
RUNTIME(write);
RUNTIME(writev);
RUNTIME(sendfile);
RUNTIME(vdprintf);
RUNTIME(close);
RUNTIME(dup);
RUNTIME(dup2);
RUNTIME(fcntl);
RUNTIME(ioctl);
RUNTIME(fstat);
RUNTIME(fdopen);

namespace tickrec::ingame {
namespace {

int control(const SharedDescription& description, int descriptor, int command, int argument) {
  switch (command) {
    case F_DUPFD:
    case F_DUPFD_CLOEXEC:
      if (argument < 0 || argument >= kMostDescriptors) return -EINVAL;
      return add_descriptor(description, command == F_DUPFD ? 0 : O_CLOEXEC, argument);
    case F_GETFD:
      return closes_on_exec(descriptor) ? FD_CLOEXEC : 0;
    case F_SETFD:
      closes_on_exec(descriptor) = (argument & FD_CLOEXEC) != 0;
      return 0;
    case F_GETFL:
      return description->access_mode() | (description->is_blocking ? 0 : O_NONBLOCK);
    case F_SETFL:
      if ((argument & O_ASYNC) != 0) return refuse("O_ASYNC", EINVAL);
      description->is_blocking = (argument & O_NONBLOCK) == 0;
      return 0;
    default:
      return refuse("fcntl " + std::to_string(command) + " on a socket or a pipe", EINVAL);
  }
}

int64_t control_device(Description& description, int descriptor, uint32_t request, int* argument) {
  switch (request) {
    case FIONBIO:
      description.is_blocking = *argument == 0;
      return 0;
    case FIONREAD: {
      const int64_t count = description.unread_bytes();
      if (count >= 0) *argument = static_cast<int>(count);
      if (count == 0) note_fruitless_poll();
      return std::min<int64_t>(count, 0);
    }
    case FIOCLEX:
    case FIONCLEX:
      closes_on_exec(descriptor) = request == FIOCLEX;
      return 0;
    default:
      return descriptor == STDIN_FILENO
                 ? -ENOTTY
                 : refuse("ioctl " + std::to_string(request) + " on a socket or a pipe", ENOTTY);
  }
}

}  // namespace

extern "C" {

ssize_t __wrap_readv(int descriptor, const iovec* parts, int count) {
  const SharedDescription description = description_of(descriptor);
  if (!description)
    return await_named_pipe(descriptor) ? __runtime_readv(descriptor, parts, count) : -1;
  if (count < 0) return or_errno(-EINVAL);
  Transfer transfer{{parts, parts + count}};
  const bool is_socket = dynamic_cast<Socket*>(description.get()) != nullptr;
  return is_socket && transfer.left() == 0 ? 0 : or_errno(read_from(*description, transfer));
}

ssize_t __wrap_read(int descriptor, void* to, size_t room) {
  if (!description_of(descriptor))
    return room == 0 || await_named_pipe(descriptor) ? __runtime_read(descriptor, to, room) : -1;
  const iovec part{to, room};
  return __wrap_readv(descriptor, &part, 1);
}

ssize_t __wrap_writev(int descriptor, const iovec* parts, int count) {
  const SharedDescription description = description_of(descriptor);
  if (!description) return __runtime_writev(descriptor, parts, count);
  if (count < 0) return or_errno(-EINVAL);
  Transfer transfer{{parts, parts + count}};
  return or_errno(write_to(*description, transfer));
}

ssize_t __wrap_write(int descriptor, const void* from, size_t size) {
  if (!description_of(descriptor)) return __runtime_write(descriptor, from, size);
  const iovec part{const_cast<void*>(from), size};
  return __wrap_writev(descriptor, &part, 1);
}

ssize_t __wrap_sendfile(int to, int from, off_t* offset, size_t size) {
  if (!description_of(to)) return __runtime_sendfile(to, from, offset, size);
  constexpr size_t kMostBytes = 1 << 20;
  std::string bytes(std::min(size, kMostBytes), '\0');
  const off_t start = offset != nullptr ? *offset : lseek(from, 0, SEEK_CUR);
  ssize_t count = pread(from, bytes.data(), bytes.size(), start);
  if (count > 0) count = __wrap_write(to, bytes.data(), count);
  if (count > 0) offset != nullptr ? * offset += count : lseek(from, count, SEEK_CUR);
  return count;
}

int __wrap_vdprintf(int descriptor, const char* format, va_list arguments) {
  if (!description_of(descriptor)) return __runtime_vdprintf(descriptor, format, arguments);
  char* text = nullptr;
  const int length = vasprintf(&text, format, arguments);
  const ssize_t written = length < 0 ? -1 : __wrap_write(descriptor, text, length);
  std::free(text);
  return static_cast<int>(written);
}

int __wrap_dprintf(int descriptor, const char* format, ...) {
  RETURN_WITH_ARGUMENTS(__wrap_vdprintf(descriptor, format, arguments));
}

int __wrap___dprintf_chk(int descriptor, int /*checks*/, const char* format, ...) {
  RETURN_WITH_ARGUMENTS(__wrap_vdprintf(descriptor, format, arguments));
}

int __wrap___vdprintf_chk(int descriptor, int /*checks*/, const char* format, va_list arguments) {
  return __wrap_vdprintf(descriptor, format, arguments);
}

int __wrap_close(int descriptor) {
  if (!description_of(descriptor)) return __runtime_close(descriptor);
  remove_descriptor(descriptor);
  return 0;
}

int __wrap_dup(int descriptor) {
  const SharedDescription description = description_of(descriptor);
  return description ? to_int(add_descriptor(description, 0)) : __runtime_dup(descriptor);
}

int __wrap_dup3(int descriptor, int replaced, int flags) {
  if (descriptor == replaced) return to_int(-EINVAL);
  if ((replaced == STDOUT_FILENO || replaced == STDERR_FILENO) && allocates_in_world())
    return to_int(refuse("dup2 onto the standard output", EBADF));
  const SharedDescription description = description_of(descriptor);
  if (!description) return __runtime_dup2(descriptor, replaced);
  if (replaced < 0 || replaced >= kMostDescriptors) return to_int(-EBADF);
  remove_descriptor(replaced);
  return to_int(add_descriptor(description, flags & O_CLOEXEC, replaced));
}

int __wrap_dup2(int descriptor, int replaced) {
  if (descriptor != replaced) return __wrap_dup3(descriptor, replaced, 0);
  return fcntl(descriptor, F_GETFD) < 0 ? -1 : descriptor;
}

int __wrap_fcntl(int descriptor, int command, uint64_t argument) {
  const SharedDescription description = description_of(descriptor);
  if (description)
    return to_int(control(description, descriptor, command, static_cast<int>(argument)));
  if (!is_in_thread() || (command != F_SETLKW && command != F_OFD_SETLKW))
    return __runtime_fcntl(descriptor, command, argument);
  for (;;) {
    const int result =
        __runtime_fcntl(descriptor, command == F_SETLKW ? F_SETLK : F_OFD_SETLK, argument);
    if (!waits_to_try_again(result)) return result;
  }
}

int __wrap_ioctl(int descriptor, uint64_t request, void* argument) {
  const SharedDescription description = description_of(descriptor);
  if (!description) return __runtime_ioctl(descriptor, request, argument);
  return to_int(control_device(*description, descriptor, request, static_cast<int*>(argument)));
}

int __wrap_fstat(int descriptor, struct stat* out) {
  const SharedDescription description = description_of(descriptor);
  if (!description) return __runtime_fstat(descriptor, out);
  std::memset(out, 0, sizeof *out);
  const bool is_socket = dynamic_cast<Socket*>(description.get()) != nullptr;
  out->st_mode = is_socket ? S_IFSOCK | ACCESSPERMS : S_IFIFO | S_IRUSR | S_IWUSR;
  out->st_nlink = 1;
  out->st_blksize = kPageBytes;
  return 0;
}

// libc would have to wait inside a stream's own read, where no thread can be parked.
FILE* __wrap_fdopen(int descriptor, const char* mode) {
  if (descriptor == STDIN_FILENO || !description_of(descriptor))
    return __runtime_fdopen(descriptor, mode);
  errno = -refuse("fdopen of a socket or a pipe", EINVAL);
  return nullptr;
}

// The names that large-file and fortified builds use.
ALIAS(__read_chk, read);
ALIAS(fcntl64, fcntl);
ALIAS(fstat64, fstat);
ALIAS(sendfile64, sendfile);

}  // extern "C"
}  // namespace tickrec::ingame
