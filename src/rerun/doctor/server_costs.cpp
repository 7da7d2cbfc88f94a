#include "rerun/doctor/server_costs.hpp"

#include <numeric>
#include <span>

#include "base/readings.hpp"
#include "game/loader/job_scheduler.hpp"
#include "game/runtime/thread_slices.hpp"
#include "rerun/doctor/races.hpp"
#include "state/types/threads.hpp"

namespace tickrec::doctor {
namespace {

// If each frame takes two steps, half of them end inside one.
constexpr double kMostCutFrames = 0.4;

double average(std::span<const double> values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

// The first half may be a map that is loading.
std::span<const double> once_loaded(std::span<const double> steps) {
  return steps.subspan(steps.size() / 2);
}

Finding too_slow(std::string how) {
  return {true,
          "too_slow",
          "Its work does not fit in its steps, since all its threads share one core.",
          {std::move(how)},
          "Give a frame less work, or move work to other cores with a parallel loop or "
          "tickrec_run_outside(). If its rooms have faster cores than this machine, or more, add "
          "--allow too_slow.",
          Finding::Risk::kOpen};
}

}  // namespace

void ServerCosts::note(const GameProcess& live) {
  work_ms_.push_back(std::chrono::duration<double, std::milli>(live.step_work()).count());
  const types::WorldView world = live.world();
  const std::vector<types::ThreadEntry> threads = types::threads_of(world.program(), world.world());
  if (work_ms_.size() == 1) has_loops_ = has_parallel_loops(world.program());
  most_threads_ = std::max(most_threads_, threads.size());
  const auto is_interrupted = [](const types::ThreadEntry& thread) {
    return thread.record.state == ingame::ThreadRecord::State::kInterrupted;
  };
  const bool is_cut =
      world.program().place_in_frame(world.world()) == ingame::FramePlace::kInside &&
      std::ranges::any_of(threads, is_interrupted);
  frame_cuts_.push_back(is_cut ? 1 : 0);
  if (std::ranges::count(unpack_readings(live.readings()), ingame::kSlicesSubject, &Reading::path) >
      0)
    ++interrupted_steps_;
}

void ServerCosts::add_findings(uint32_t steps_per_second, std::vector<Finding>& findings) const {
  if (work_ms_.empty()) return;
  const double step_ms = 1000.0 / steps_per_second;
  const double work_ms = average(once_loaded(work_ms_)), cut = average(once_loaded(frame_cuts_));
  if (work_ms > step_ms) {
    findings.push_back(too_slow(fmt::format(
        "{:.0f} ms of work in a step of {:.0f} ms: it would run at {:.0f}% of its speed", work_ms,
        step_ms, 100 * step_ms / work_ms)));
  } else if (cut >= kMostCutFrames) {
    findings.push_back(too_slow(fmt::format(
        "{:.0f}% of its steps ran out of time while a frame waited for other threads' work",
        100 * cut)));
  }
  Finding costs{false, "costs", "It runs in steps, and all its threads share one core."};
  costs.places = {
      fmt::format("threads: {}", most_threads_),
      fmt::format("work in a step of {:.0f} ms: {:.1f} ms on average, and {:.1f} ms at most",
                  step_ms, average(work_ms_), std::ranges::max(work_ms_)),
      fmt::format("steps that interrupted long work: {} of {}", interrupted_steps_,
                  work_ms_.size()),
      fmt::format("a packet's wait for its step: {:.0f} ms on average, and up to {:.0f} ms",
                  step_ms / 2, step_ms)};
  if (has_loops_) {
    costs.places.push_back(
        fmt::format("its parallel loops are counted as on {} of this machine's cores",
                    game::job_threads_of_room()));
  }
  costs.remedy =
      "`tickrec record` measures these with real players. A higher --rate shortens the wait, and "
      "tickrec/background.h moves long work out of the way.";
  findings.push_back(std::move(costs));
}

}  // namespace tickrec::doctor
