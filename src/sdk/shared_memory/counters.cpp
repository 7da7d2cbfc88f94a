#include "sdk/shared_memory/counters.hpp"

namespace tickrec::shared_memory {

void Counters::count_step(std::chrono::nanoseconds added) {
  const auto added_us =
      static_cast<uint32_t>(std::chrono::ceil<std::chrono::microseconds>(added).count());
  if (added_us > added_max_us) added_max_us = added_us;
  // Bucket N is for more than N, and up to N + 1, times kBucketUs.
  const size_t bucket = (std::max(added_us, 1U) - 1) / kBucketUs;
  ++steps_by_added[std::min(bucket, steps_by_added.size() - 1)];
}

void Counters::note_game_time(std::chrono::nanoseconds of_step) {
  constexpr int64_t kStepsAveraged = 32;  // About a second, so that one long step soon fades.
  const int64_t us = of_step / std::chrono::microseconds(1);
  const int64_t mean = step_cpu_us.load(std::memory_order_relaxed);
  step_cpu_us.store(mean + (us - mean) / kStepsAveraged, std::memory_order_relaxed);
}

RoomStats Counters::read() const {
  RoomStats stats{.unhashed_steps = unhashed_steps,
                  .unlogged_steps = unlogged_steps,
                  .added_max_us = added_max_us,
                  .dropped_shortcuts = dropped_shortcuts,
                  .uplink_restarts = uplink_restarts,
                  .tracks_writes = tracks_writes};
  for (size_t bucket = 0; bucket < steps_by_added.size(); ++bucket) {
    const uint64_t steps = steps_by_added[bucket];
    stats.steps += steps;
    if (bucket * kBucketUs >= 2000) stats.steps_over_2ms += steps;
  }
  const auto quantile_us = [&](uint64_t per_thousand) {
    uint64_t steps = 0;
    for (uint32_t bucket = 0; bucket + 1 < steps_by_added.size(); ++bucket) {
      steps += steps_by_added[bucket];
      if (steps * 1000 >= stats.steps * per_thousand) {
        return std::min((bucket + 1) * kBucketUs, stats.added_max_us);
      }
    }
    return stats.added_max_us;
  };
  stats.added_p50_us = quantile_us(500);
  stats.added_p99_us = quantile_us(990);
  stats.added_p999_us = quantile_us(999);
  return stats;
}

}  // namespace tickrec::shared_memory
