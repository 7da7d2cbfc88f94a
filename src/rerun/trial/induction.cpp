#include "rerun/trial/induction.hpp"

#include "base/container.hpp"
#include "game/server/config.hpp"
#include "rerun/trial/paired_intervals.hpp"

namespace tickrec::rerun {
namespace {

Trial without_question(const Trial& trial) {
  return {.steps = trial.steps,
          .ignored_paths = trial.ignored_paths,
          .jobs = trial.jobs,
          .player = trial.player.silent(),
          .progress = trial.progress,
          .workers = trial.workers,
          .cache = trial.cache};
}

}  // namespace

std::shared_ptr<Induction> Induction::of(const Occasion& occasion, const PatchedStart& start) {
  // An engine's hash covers only what it saves. An older patch keeps its streams outside its world.
  // What was done with changed files is noted by the one process that is served them.
  if (!start.has_recorded_world() || start.has_side_memory || occasion.has_older_patch() ||
      occasion.patched->definition().owns_its_memory || occasion.trial.files)
    return nullptr;
  return std::make_shared<Induction>(occasion, start);
}

Induction::Induction(const Occasion& occasion, const PatchedStart& start)
    : recording_(occasion.recording),
      trial_(without_question(occasion.trial)),
      patch_player_(occasion.patch_player),
      recorded_(start.original.program),
      patch_(occasion.patched),
      graft_(start.patched.program),
      start_{start.patched.step, start.patched.hash, start.patched.world},
      decodes_inputs_(start.decodes_inputs()) {}

std::optional<Intervals> Induction::intervals_of(StepRange steps) {
  if (!outside_) outside_.emplace(*patch_, patch_player_, *graft_);
  if (outside_->may_be_unseen()) return std::nullopt;
  return Intervals{.steps = steps,
                   .builds = {graft_->file().shared_bytes(), outside_->player(), trial_.player},
                   .decodes_inputs = decodes_inputs_,
                   .trail = Trail(trial_.cache, recording_.session().id()),
                   .cores = trial_.jobs,
                   .workers = trial_.workers,
                   .progress = trial_.progress};
}

std::optional<Agreement> Induction::ahead(Step last) {
  const format::SessionInfo& session = recording_.session();
  const StepRange steps{start_.step, last};
  // A pair of builds judges a server's exit and its waits by all that it has seen of the window.
  if (last <= start_.step || (std::min(trial_.jobs, usable_processors()) == 1 && !trial_.workers) ||
      (!is_long(session, steps) && (server_wire::Config::is_a_servers(session.config()) ||
                                    checkpoints_among(recording_, steps).empty())))
    return std::nullopt;
  std::optional<Intervals> intervals = intervals_of(steps);
  if (!intervals) return std::nullopt;
  intervals->recorded = start_;
  return play_side_by_side(recording_, *intervals);
}

const Agreement& Induction::past() {
  if (past_) return *past_;
  const format::SessionInfo& session = recording_.session();
  const StepRange kept = recording_.runnable_end_of({Step(0), start_.step});
  std::optional<Intervals> intervals = intervals_of(kept);
  if (!intervals) return past_.emplace();
  opens_room_ = kept.first == Step(0) && (session.parent_session().empty() || session.rebased());
  if (opens_room_) intervals->start = IntervalPlay::OWN_ROOM;
  return past_.emplace(play_side_by_side(recording_, *intervals));
}

const std::optional<Report>& Induction::pass_by_values() {
  if (pass_by_values_) return *pass_by_values_;
  if (!opens_room()) return pass_by_values_.emplace();
  PairedIntervals rest{trial_, !past().last, recorded_, graft_, outside_->player()};
  rest.trial.steps.first = past().last.value_or(Step(0));
  rest.trial.patched = patch_->file().shared_bytes();
  std::optional<Report> report = play_paired_intervals(recording_, rest);
  if (report && past().last) add_agreement(past(), {Step(0), *past().last}, *report);
  if (report) report->steps.first = Step(0);
  return pass_by_values_.emplace(std::move(report));
}

Snapshot Induction::recorded_world_of(const Agreement& agreement, Step last) const {
  if (!agreement.world) return recorded_at(recording_, {agreement.last.value(), last}, trial_);
  const auto& [step, hash, file] = *agreement.world;
  return {.step = step,
          .hash = hash,
          .world = file,
          .library = recorded_->file().shared_bytes(),
          .log_cursor = LogCursor(recording_, recording_.plan({step, last}), step),
          .program = recorded_};
}

void add_agreement(const Agreement& agreement, StepRange steps, Report& report) {
  TICKREC_ASSERT(steps.last <= agreement.last);  // Rule 47.
  StepSet played;
  played.add(steps);
  report.covered.by_hash.add(played);
  report.unverified.add(played.within(agreement.unhashed));
  if (const StepSet hashed = played.without(agreement.unhashed); !hashed.empty())
    report.last_matched = std::max(report.last_matched.value_or(Step(0)), hashed.last());
  report.recorded_files.note(agreement.files);
  report.split_steps.insert(report.split_steps.begin(), agreement.splits.begin(),
                            agreement.splits.end());
}

}  // namespace tickrec::rerun
