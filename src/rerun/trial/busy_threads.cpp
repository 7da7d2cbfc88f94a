#include "rerun/trial/busy_threads.hpp"

#include "base/text.hpp"
#include "rerun/trial/later_readings.hpp"
#include "rerun/trial/play.hpp"

namespace tickrec::rerun {
namespace {

// A thread that never waits gets well over a tenth of each second of steps.
constexpr int kTimeoutsOfIdleSteps = 10;

}  // namespace

void BusyThreads::note(const Replay& replay) {
  if (!first_) first_ = replay.step();
  std::map<uint32_t, Work> before = std::exchange(work_, {});
  for (const uint32_t thread : replay.answer().busy_threads()) {
    Work& work = work_[thread] = before.try_emplace(thread, Work{replay.step()}).first->second;
    work.time += std::chrono::milliseconds(replay.answer().step_ms());
  }
}

std::optional<Stop> BusyThreads::overdue(os::Duration timeout) const {
  for (const auto& [thread, work] : work_) {
    if (work.since == first_ || work.time < timeout) continue;
    return Stop{
        Stop::Kind::kHung, work.since,
        fmt::format("has a thread that was still at the work of step {} after {}", work.since,
                    format_duration(duration_cast<std::chrono::milliseconds>(timeout)))};
  }
  return std::nullopt;
}

void doubt_endless_work(const Occasion& occasion, const PatchedStart& start, Report& report) {
  if (!report.original.first_failure() || !report.patched || report.patched->first_failure() ||
      report.is_void() || report.cut_short || report.verdict() == Verdict::kDiverged ||
      std::ranges::includes(report.original.busy_threads, report.patched->busy_threads))
    return;
  const Trial& trial = occasion.trial;
  const format::SessionInfo& session = occasion.recording.session();
  const std::deque<StepRecord> recorded =
      LogCursor(start.patched.log_cursor).take({start.patched.step, trial.steps.last});
  Play play{recorded, "in the background"};
  if (!start.patched.world) play.seed = start.patched.seed;
  LaterReadings later(recorded);
  const uint64_t idle_steps = kTimeoutsOfIdleSteps * trial.player.step_timeout *
                              session.steps_per_second() / std::chrono::seconds(1);
  for (uint64_t count = 1; count <= idle_steps; ++count)
    play.records.push_back({.step = trial.steps.last + count, .readings = later.next()});

  Contender patched{start.patched};
  const Ending ending = play_out(session, occasion.patch_player, patched, play, nullptr, [&] {
    if (trial.progress) trial.progress(trial.steps.last, trial.steps);
  });
  if (!ending.is_busy || ending.step > trial.steps.last) return;
  report.doubt = {Doubt::Kind::kEndlessWork, fmt::format("the patch {}.", ending.how),
                  "An endless loop fixes nothing. If that work does end, allow it longer with "
                  "--step-timeout."};
}

}  // namespace tickrec::rerun
