#include "rerun/trial/memory_turn.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <thread>

#include "base/container.hpp"
#include "base/limits.hpp"

namespace tickrec::rerun {
namespace {

// Each part of the memory is a byte of one file, which a turn locks. The kernel then frees the
// parts of a play that is killed. The turn that is collecting parts locks the byte after them.
constexpr uint64_t kParts = 1024;
constexpr auto kPause = std::chrono::milliseconds(20);

int joined_fd = -1;

// The world's file, the pages that the game writes, and what was fetched. One play of 400 MB
// measured 820 MB.
uint64_t bytes_of_play(uint64_t world_bytes) { return world_bytes * 9 / 4 + 32 * limits::kMiB; }

// The rest is for later segments, builds and their types.
uint64_t budget_bytes() { return std::max(usable_memory() / 4 * 3, kParts); }

bool lock(const Fd& file, int command, short kind, uint64_t byte) {
  flock range{
      .l_type = kind, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(byte), .l_len = 1};
  if (TEMP_FAILURE_RETRY(fcntl(file.get(), command, &range)) == 0) return true;
  if (errno != EAGAIN && errno != EACCES) fail_errno("wait for memory");
  return false;
}

void collect_parts(const Fd& file, uint64_t wanted) {
  lock(file, F_OFD_SETLKW, F_WRLCK, kParts);
  std::vector<bool> is_own(kParts);
  for (uint64_t part = 0; wanted > 0; part = (part + 1) % kParts) {
    if (!is_own[part] && lock(file, F_OFD_SETLK, F_WRLCK, part)) is_own[part] = true, --wanted;
    if (wanted > 0 && part + 1 == kParts) std::this_thread::sleep_for(kPause);
  }
  lock(file, F_OFD_SETLK, F_UNLCK, kParts);
}

}  // namespace

MemoryTurn::MemoryTurn(const Recording& recording, Trial& trial)
    : locks_(open(fmt::format("/proc/self/fd/{}", shared_fd()).c_str(), O_RDWR | O_CLOEXEC),
             "wait for memory") {
  const uint64_t budget = budget_bytes();
  const uint64_t job_bytes =
      bytes_of_play(recording.session().world_bytes()) * (trial.patched ? 2 : 1);
  trial.jobs = std::max<uint64_t>(std::min<uint64_t>(budget / job_bytes, trial.jobs), 1);
  collect_parts(locks_, std::min(job_bytes * trial.jobs / (budget / kParts) + 1, kParts));
}

std::optional<MemoryTurn> MemoryTurn::if_limited(const Recording& recording, Trial& trial) {
  if (Container::of_process().memory_bytes() != usable_memory()) return std::nullopt;
  return MemoryTurn(recording, trial);
}

int MemoryTurn::shared_fd() {
  if (joined_fd >= 0) return joined_fd;
  static const int own =
      Fd(memfd_create("tickrec-turns", MFD_CLOEXEC), "make a memory file").release();
  return own;
}

void MemoryTurn::join(int fd) { joined_fd = fd; }

}  // namespace tickrec::rerun
