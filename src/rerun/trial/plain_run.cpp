#include "rerun/trial/plain_run.hpp"

#include "rerun/trial/patch_method.hpp"
#include "rerun/trial/runner.hpp"

namespace tickrec::rerun {
namespace {

enum class Way : uint8_t {
  // A world that is not watched is restored on demand, and a long replay is played in segments.
  kQuick,
  kPlain,
};

void play(Recording& recording, Runner& original, Report& report) {
  const Trial& trial = original.trial;
  for (; original.replay; advance_original(original, recording)) {
    Replay& replay = *original.replay;
    if (trial.list_hashes) report.hashes.push_back(StateHash{replay.answer().hash()});
    note_live_step(replay.record(), report);
    (replay.record().hash ? report.covered.by_hash : report.covered.by_messages)
        .add({replay.step(), replay.step()});
    original.look();
    if (trial.on_checked) trial.on_checked(replay.record(), original.check.value());
    if (replay.at_end() && trial.hash_from_scratch) report.full_hash = replay.hash_from_scratch();
    if (trial.on_played) trial.on_played(report, replay.step());
    if (trial.stop_at_failed_check && original.check->result().failures > 0 &&
        !original.check->may_take_failures_back())
      report.steps.last = replay.step();
    if (replay.step() == report.steps.last) return;
  }
}

Report finish(Recording& recording, Runner& original, StageTimes& stage_times) {
  const Trial& trial = original.trial;
  Report report = blank_report(recording, trial.steps);
  report.checkpoint_step = original.replay->checkpoint_step();
  stage_times.end("restore");
  while (original.replay && original.replay->step() < trial.steps.first)
    advance_original(original, recording);
  stage_times.end("catch_up");
  play(recording, original, report);
  stage_times.end("play");
  if (original.replay) report.split_steps = original.replay->split_steps();
  report.original = original.side();
  return report;
}

// Nothing if it diverged after a short cut. A game that keeps state outside its world, or hands the
// world to the system, can do so for that reason alone.
std::optional<Report> run(Recording& recording, const Trial& trial, StageTimes& stage_times,
                          Way way) {
  const bool is_quick = way == Way::kQuick, watch = trial.check.has_value();
  const Restoring on_demand = trial.jobs > 1 ? Restoring::kOnDemand : Restoring::kOnOneCore;
  Runner original(trial);
  original.replay.emplace(recording, trial.steps,
                          ReplayOptions{.player = trial.player,
                                        .watch = watch,
                                        .play_first_step = watch,
                                        .joints = trial.joints,
                                        .uses_spare_cores = is_quick && trial.jobs > 1,
                                        .hashes_parts_anew = trial.hash_from_scratch,
                                        .restoring = is_quick && !watch && !trial.hash_from_scratch
                                                         ? on_demand
                                                         : Restoring::kWhole});
  const bool took_short_cut = original.replay->is_paged() || original.replay->is_segmented();
  Report report = finish(recording, original, stage_times);
  if (took_short_cut && report.verdict() == Verdict::kDiverged) return std::nullopt;
  return report;
}

// The statics of an engine that owns its memory are not restored, so it may read again what the
// room read long before. One that plays the whole session does not. Nothing if it cannot, or
// diverges too.
std::optional<Report> run_new_engine(Recording& recording, const Trial& trial,
                                     StageTimes& stage_times) {
  const StepRange all{Step(0), trial.steps.last};
  if (!recording.session().parent_session().empty() || !recording.reaches(all)) return std::nullopt;
  Snapshot start = recorded_at(recording, all, trial);
  if (!start.program->definition().owns_its_memory) return std::nullopt;
  start.world = nullptr;
  start.seed = recording.session().seed();
  Runner original(trial);
  original.replay.emplace(recording.session(), std::move(start), trial.steps,
                          ReplayOptions{.player = trial.player, .watch = trial.check.has_value()});
  Report report = finish(recording, original, stage_times);
  return report.verdict() != Verdict::kDiverged ? std::optional(std::move(report)) : std::nullopt;
}

Report run_restored(Recording& recording, const Trial& trial, StageTimes& stage_times) {
  if (trial.hash_from_scratch && !trial.follows_another) recording.want_stored_bytes();
  try {
    if (auto report = run(recording, trial, stage_times, Way::kQuick)) return *std::move(report);
  } catch (const Pager::Failed&) {
    stage_times.end("restore");
  }
  return run(recording, trial, stage_times, Way::kPlain).value();
}

}  // namespace

Report run_plain(Recording& recording, const Trial& trial, StageTimes& stage_times) {
  Report report = run_restored(recording, trial, stage_times);
  if (report.verdict() != Verdict::kDiverged || !report.original.stop->lacks_reading) return report;
  return run_new_engine(recording, trial, stage_times).value_or(std::move(report));
}

}  // namespace tickrec::rerun
