#include "game/server/named_pipes.hpp"

#include <fstream>

namespace tickrec::ingame {

OpenFile* named_pipe_of(int descriptor) {
  OpenFile* const file = is_in_thread() ? file_of(descriptor) : nullptr;
  return file != nullptr && file->kind == OpenFile::Kind::kPipe ? file : nullptr;
}

uint32_t events_of_named_pipe(OpenFile& pipe, Readiness& found) {
  constexpr int64_t kPauseNs = 20'000'000;
  found.due_ns = std::min(found.due_ns, now_ns() + kPauseNs);
  const int64_t answer = ask_about(Request::kReadDevice, pipe, 0);
  const uint32_t output = pipe.can_write() ? POLLOUT | POLLWRNORM : 0;
  return output | (answer == -EAGAIN ? 0 : answer == -EPIPE ? POLLHUP : POLLIN | POLLRDNORM);
}

bool await_named_pipe(int descriptor) {
  while (OpenFile* const pipe = named_pipe_of(descriptor)) {
    Readiness found;
    if ((pipe->handle.flags & O_NONBLOCK) != 0) break;
    if ((events_of_named_pipe(*pipe, found) & (POLLIN | POLLHUP)) != 0) break;
    if (await_change(pipe, found.due_ns, "read", true) == -EINTR) return errno = EINTR, false;
  }
  return true;
}

extern "C" {

// std::__basic_file::xsgetn(), behind an ifstream.
ssize_t __runtime__ZNSt12__basic_fileIcE6xsgetnEPcl(std::__basic_file<char>*, char*, ssize_t);
ssize_t __wrap__ZNSt12__basic_fileIcE6xsgetnEPcl(std::__basic_file<char>* stream, char* to,
                                                 ssize_t size) {
  while (!await_named_pipe(stream->fd())) continue;
  return __runtime__ZNSt12__basic_fileIcE6xsgetnEPcl(stream, to, size);
}

}  // extern "C"
}  // namespace tickrec::ingame
