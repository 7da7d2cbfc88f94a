#include "rerun/replay/memory_turn.hpp"

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "base/container.hpp"
#include "base/limits.hpp"

namespace tickrec::rerun {
namespace {

// The world's file, the pages that the game writes, and what was fetched. One play of 400 MB
// measured 820 MB.
uint64_t bytes_of_play(uint64_t world_bytes) { return world_bytes * 9 / 4 + 32 * limits::kMiB; }

// The rest is for later segments, builds and their types.
uint64_t budget() { return usable_memory() / 4 * 3; }

std::mutex mutex;
std::condition_variable changed;
uint64_t taken_bytes = 0;
uint64_t arrivals = 0, admissions = 0;

}  // namespace

MemoryTurn::MemoryTurn(uint64_t world_bytes, unsigned plays)
    : bytes_(plays * bytes_of_play(world_bytes)) {
  const uint64_t most = budget();
  std::unique_lock lock(mutex);
  const uint64_t place = arrivals++;
  changed.wait(lock, [&] {
    return place == admissions && (taken_bytes == 0 || taken_bytes + bytes_ <= most);
  });
  ++admissions;
  taken_bytes += bytes_;
  changed.notify_all();
}

MemoryTurn::~MemoryTurn() {
  const std::lock_guard lock(mutex);
  taken_bytes -= bytes_;
  changed.notify_all();
}

unsigned MemoryTurn::plays_that_fit(uint64_t world_bytes) {
  return std::clamp<uint64_t>(budget() / bytes_of_play(world_bytes), 1, UINT16_MAX);
}

}  // namespace tickrec::rerun
