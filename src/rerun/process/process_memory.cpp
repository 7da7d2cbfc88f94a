#include "rerun/process/process_memory.hpp"

#include <fcntl.h>

#include "base/fd.hpp"

namespace tickrec::rerun {
namespace {

constexpr std::string_view kDoing = "read the memory of the game's process";

}  // namespace

Bytes read_mapped_memory(pid_t pid, uint64_t address, size_t size) {
  const Fd memory(open(fmt::format("/proc/{}/mem", pid).c_str(), O_RDONLY | O_CLOEXEC), kDoing);
  Bytes copy(size, '\0');
  size_t done = 0;
  while (done < size && address + done <= INT64_MAX - size) {
    const ssize_t read =
        pread(memory.get(), copy.data() + done, size - done, static_cast<off_t>(address + done));
    if (read < 0 && errno == EIO) break;
    if (read == 0) errno = ESRCH;
    if (read <= 0) fail_errno(kDoing);
    done += read;
  }
  copy.resize(done);
  return copy;
}

Bytes read_memory(pid_t pid, uint64_t address, size_t size) {
  Bytes copy = read_mapped_memory(pid, address, size);
  errno = EFAULT;
  if (copy.size() < size) fail_errno(kDoing);
  return copy;
}

}  // namespace tickrec::rerun
