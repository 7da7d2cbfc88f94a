#include "rerun/trial/busy_threads.hpp"

#include "base/text.hpp"
#include "rerun/trial/later_readings.hpp"

namespace tickrec::rerun {
namespace {

// A thread that never waits gets well over a tenth of each second of steps.
constexpr int kTimeoutsOfIdleSteps = 10;
// A pause between matches may last a quarter of an hour. Its steps have little to do.
constexpr int kTimeoutsOfAPause = 90;
// In which a server may still be busy with earlier packets.
constexpr uint64_t kStepsToSettle = 3;

// Plays the recorded steps up to `last`, and then empty ones for `time`. Ends once `is_done`, and
// is false if it never was.
bool play_on(const Occasion& occasion, Snapshot start, Step last, os::Duration time,
             const std::function<bool(const Replay&)>& is_done) {
  const Trial& trial = occasion.trial;
  const format::SessionInfo& session = occasion.recording.session();
  const std::deque<StepRecord> recorded = start.log_cursor.take({start.step, last});
  std::deque<StepRecord> records = recorded;
  LaterReadings later(recorded);
  const Step end = last + time * session.steps_per_second() / std::chrono::seconds(1);
  for (Step step = last + 1; step <= end; ++step)
    records.push_back({.step = step, .readings = later.next()});
  start.log_cursor = LogCursor(std::move(records));
  const StepRange steps{start.step, end};
  Replay replay(session, std::move(start), steps,
                {.player = occasion.patch_player.silent(), .verify = false});
  for (; !is_done(replay); replay.advance()) {
    if (replay.at_end()) return false;
    if (trial.progress) trial.progress(std::min(replay.step(), last), trial.steps);
  }
  return true;
}

// These two complete "the patch ...".
std::optional<std::string> endless_work(const Occasion& occasion, const PatchedStart& start) {
  const os::Duration timeout = occasion.trial.player.step_timeout;
  const Step last = occasion.trial.steps.last;
  BusyThreads busy;
  play_on(occasion, start.patched, last, kTimeoutsOfIdleSteps * timeout, [&](const Replay& replay) {
    busy.note(replay);
    return replay.step() >= last &&
           (busy.overdue(timeout) || replay.answer().busy_threads().empty());
  });
  const std::optional<Stop> hang = busy.overdue(timeout);
  return hang && hang->step <= last ? std::optional(hang->how) : std::nullopt;
}

// Only of a server that asks for inputs even when no packet comes, as the original shows. It may
// pause between matches.
std::optional<std::string> endless_wait(const Occasion& occasion, const PatchedStart& start,
                                        Step failure) {
  const os::Duration timeout = occasion.trial.player.step_timeout;
  const auto asks_after = [&](const Snapshot& build, Step step, Step last, int timeouts) {
    return play_on(occasion, build, last, timeouts * timeout, [&](const Replay& replay) {
      return replay.exit() || (replay.step() > step && replay.answer().has_asked_for_input());
    });
  };
  const Step first = start.original.step;
  if (!asks_after(start.original, first + kStepsToSettle, first, kTimeoutsOfIdleSteps))
    return std::nullopt;
  try {
    if (asks_after(start.patched, failure, occasion.trial.steps.last, kTimeoutsOfAPause))
      return std::nullopt;
  } catch (const Stopped& stopped) {  // No other play need last until then.
    return fmt::format("takes no more inputs after step {}, and then {}", failure,
                       stopped.stop().how);
  }
  return fmt::format("calls tickrec_take_input() no more after step {}", failure);
}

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
  const std::optional<Step> failure = report.original.first_failure();
  if (!failure || !report.patched || report.patched->first_failure() || report.is_void() ||
      report.cut_short || report.verdict() == Verdict::kDiverged)
    return;
  const bool is_busy =
      !std::ranges::includes(report.original.busy_threads, report.patched->busy_threads);
  std::optional<std::string> how;
  try {
    if (is_busy) how = endless_work(occasion, start);
    if (!how && start.decodes_inputs() && report.patched->last_ask_for_input <= failure)
      how = endless_wait(occasion, start, *failure);
  } catch (const Stopped&) {
    return;  // These are for a proof's other plays to judge.
  } catch (const Unrecorded&) {
    return;
  }
  if (!how) return;
  report.doubt = {Doubt::Kind::kEndlessWork, fmt::format("the patch {}.", *how),
                  "An endless loop fixes nothing. If that one does end, allow it longer with "
                  "--step-timeout."};
}

}  // namespace tickrec::rerun
