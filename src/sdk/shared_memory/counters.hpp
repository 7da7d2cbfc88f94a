#pragma once

#include <atomic>
#include <chrono>

#include "sdk/shared_memory/messages.hpp"

namespace tickrec::shared_memory {

// The live form of RoomStats, which any thread of either process may read. All zeroes is a start.
struct Counters {
  static constexpr uint32_t kBucketUs = 10;

  void count_step(std::chrono::nanoseconds added);
  void note_game_time(std::chrono::nanoseconds of_step);
  RoomStats read() const;

  std::atomic<uint64_t> unhashed_steps;
  std::atomic<uint64_t> unlogged_steps;
  std::atomic<uint64_t> dropped_shortcuts;
  std::atomic<uint32_t> uplink_restarts;
  std::atomic<uint32_t> step_cpu_us;
  std::atomic<bool> tracks_writes;

  std::atomic<uint32_t> added_max_us;
  std::array<std::atomic<uint64_t>, 400> steps_by_added;  // The last has all that are slower.
};

}  // namespace tickrec::shared_memory
