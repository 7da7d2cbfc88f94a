#include "rerun/doctor/server_costs.hpp"

#include "base/readings.hpp"
#include "game/runtime/thread_slices.hpp"
#include "state/types/threads.hpp"

namespace tickrec::doctor {

void ServerCosts::note(const GameProcess& live) {
  ++steps_;
  total_ms_ += live.step_ms();
  longest_ms_ = std::max(longest_ms_, live.step_ms());
  const types::WorldView world = live.world();
  most_threads_ = std::max(most_threads_, types::threads_of(world.program(), world.world()).size());
  if (std::ranges::count(unpack_readings(live.readings()), ingame::kSlicesSubject, &Reading::path) >
      0)
    ++interrupted_steps_;
}

Finding ServerCosts::finding(uint32_t steps_per_second) const {
  const double step_ms = 1000.0 / steps_per_second;
  Finding costs{false, "costs", "It runs in steps, and all its threads share one core."};
  costs.places = {
      fmt::format("threads: {}", most_threads_),
      fmt::format("work in a step of {:.0f} ms: under {} ms on average, and under {} ms at most",
                  step_ms, (total_ms_ + 2 * steps_ - 1) / std::max<uint64_t>(steps_, 1),
                  longest_ms_ + 1),
      fmt::format("steps that interrupted long work: {} of {}", interrupted_steps_, steps_),
      fmt::format("a packet's wait for its step: {:.0f} ms on average, and up to {:.0f} ms",
                  step_ms / 2, step_ms)};
  costs.remedy =
      "`tickrec record` measures these with real players. A higher --rate shortens the wait, and "
      "tickrec/background.h moves long work out of the way.";
  return costs;
}

}  // namespace tickrec::doctor
