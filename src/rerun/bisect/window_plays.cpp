#include "rerun/bisect/window_plays.hpp"

#include "rerun/rebase/conversion.hpp"
#include "rerun/trial/graft_method.hpp"
#include "rerun/trial/patched_pair.hpp"

namespace tickrec::rerun {
namespace {

Report unless_diverged(Report report) {
  if (report.verdict() == Verdict::kDiverged) throw Stopped(*report.original.stop);
  return report;
}

// A stop's text begins with its kind, and ends with any signal or message, in brackets.
bool ends_alike(const Ending& ending, const Side& original) {
  if (!original.stop) return ending.kind == Ending::Kind::kFailedCheck;
  const std::string& how = original.stop->how;
  return ending.kind == Ending::Kind::kStopped &&
         ending.how.starts_with(how.substr(0, how.find(' '))) &&
         ending.how.find(how.substr(std::min(how.find('('), how.size()))) != std::string::npos;
}

// Null if the original stops on its way there, which run_trial() then explains.
std::shared_ptr<const RecordedStart> find_recorded_start(Recording& recording, const Trial& trial) {
  try {
    Step checkpoint;
    Snapshot snapshot = despite_interruptions(
        [&] { return recorded_at(recording, trial.steps, trial, &checkpoint); });
    return std::make_shared<RecordedStart>(RecordedStart{std::move(snapshot), checkpoint});
  } catch (const Stopped&) {
    return nullptr;
  }
}

}  // namespace

WindowPlays::WindowPlays(Recording& recording, Trial trial, std::vector<std::string> renames)
    : recording_(recording), trial_(std::move(trial)), renames_(std::move(renames)) {
  // A slip should not wait for the first build.
  for (const std::string& text : renames_) types::Rename::parse(text);
  if (trial_.check) const Check check(*trial_.check);
}

WindowPlay WindowPlays::play(const SharedBytes& library) {
  if (!trial_.recorded_start) trial_.recorded_start = find_recorded_start(recording_, trial_);
  Trial trial = trial_of(library);
  trial.may_play_from_step_0 = false;
  if (renames_in(library).empty()) {
    Report report = unless_diverged(run_trial(recording_, trial));
    if (!report.doubt || report.doubt->kind != Doubt::Kind::kCannotStart)
      return {std::move(report)};
  }
  if (auto played = despite_interruptions([&] { return play_converted(trial); }))
    return *std::move(played);
  trial.may_play_from_step_0 = true;
  return {unless_diverged(run_trial(recording_, trial))};
}

std::optional<Report> WindowPlays::play_on(const Snapshot& converted,
                                           const SharedBytes& library) const {
  const Trial trial = trial_of(library);
  return despite_interruptions([&]() -> std::optional<Report> {
    Occasion occasion(recording_, trial);
    const std::optional<PatchedStart> start = graft_onto(converted, occasion);
    if (!start) return std::nullopt;
    Report report = play_from(*start, occasion);
    if (report.subject().stop && report.subject().stop->trap != 0) return std::nullopt;
    return report;
  });
}

std::vector<std::string> WindowPlays::other_set_up(const WindowPlay& play) const {
  if (!play.converted) return {};
  const Trial trial = trial_of(play.converted->library);
  return despite_interruptions([&] {
    const Occasion occasion(recording_, trial);
    const Snapshot recorded =
        with_new_names(occasion.recorded, renames_in(*trial.patched), *occasion.patched);
    return rerun::other_set_up(recorded, occasion, play.notes);
  });
}

void WindowPlays::with_run(const SharedBytes& library,
                           const std::function<void(const Trial&, const PatchRun&)>& play) const {
  if (!renames_in(library).empty()) return;
  Trial trial = trial_of(library);
  trial.first_step_is_chosen = true;  // An older failure before these steps is another matter.
  try {
    despite_interruptions([&] {
      StageTimes unused;
      const PatchRun run = run_patch(recording_, trial, unused);
      if (run.start && !run.report.is_void() && !run.report.cut_short) play(trial, run);
      return 0;
    });
  } catch (const Stopped&) {
    return;
  } catch (const Unrecorded&) {
    return;
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused && error.cause() != Cause::kInvalid) throw;
  }
}

std::optional<FailedPlay> WindowPlays::find_failing_variation(const SharedBytes& library,
                                                              Step failure) const {
  std::optional<FailedPlay> found;
  with_run(library, [&](const Trial& trial, const PatchRun& run) {
    if (run.report.subject().first_failure()) return;
    found = play_in_other_ways(recording_, trial, run, failure, Search::kForFailures, {}).failure;
    if (found && (!ends_alike(found->ending, run.report.original) || found->play.records.empty() ||
                  found->play.seed))
      found.reset();
  });
  return found;
}

std::optional<bool> WindowPlays::fails(const SharedBytes& library,
                                       const FailedPlay& variation) const {
  std::optional<bool> result;
  with_run(library, [&](const Trial& trial, const PatchRun& run) {
    if (run.report.steps.first <= variation.first && !run.report.subject().first_failure())
      result = fails_again(recording_, trial, run, variation);
  });
  return result;
}

std::optional<WindowPlays> WindowPlays::from_step_0() const {
  Trial trial = trial_;
  trial.steps.first = Step(0);
  trial.first_step_is_chosen = true;
  trial.recorded_start = nullptr;
  if (!recording_.reaches(trial.steps)) return std::nullopt;
  return WindowPlays(recording_, std::move(trial), renames_);
}

Trial WindowPlays::trial_of(const SharedBytes& library) const {
  Trial trial = trial_;
  trial.patched = library;
  // From step 0 it has only the stones of the recorded worlds, which serve every commit.
  if (trial.steps.first != Step(0)) trial.cache.clear();
  return trial;
}

std::vector<std::string> WindowPlays::renames_in(const SharedBytes& library) const {
  std::vector<std::string> found;
  const types::Program program(library);
  for (const std::string& text : renames_) {
    const auto [type, from, to] = types::Rename::parse(text);
    if (!has_name(program, type, from) && (to.empty() || has_name(program, type, to)))
      found.push_back(text);
  }
  return found;
}

std::optional<WindowPlay> WindowPlays::play_converted(const Trial& trial) const {
  const Occasion occasion(recording_, trial);
  const std::vector<std::string> renames = renames_in(*trial.patched);
  const Snapshot recorded = with_new_names(occasion.recorded, renames, *occasion.patched);
  WindowPlay played;
  Snapshot start{.library = *trial.patched,
                 .log_cursor = recorded.log_cursor,
                 .program = occasion.patched,
                 .seed = recording_.session().seed()};
  if (recorded.step != Step(0)) {  // There it opens a room of its own.
    try {
      played.converted = start = convert_world(recorded, renames, occasion, played.notes);
    } catch (const Stopped&) {
      return std::nullopt;
    } catch (const Unrecorded&) {
      return std::nullopt;
    } catch (const Error& error) {
      if (error.cause() != Cause::kRefused) throw;
      return std::nullopt;
    }
  }
  played.report = play_from(occasion.start(Method::kFromStep0, occasion.recorded, start), occasion);
  return played;
}

Report WindowPlays::play_from(PatchedStart start, const Occasion& occasion) const {
  if (const auto renames = renames_in(*occasion.trial.patched); !renames.empty()) {
    const auto program = std::make_shared<types::Program>(start.patched.library);
    for (const std::string& text : renames) {
      const auto [type, from, to] = types::Rename::parse(text);
      if (!to.empty()) program->rename({type, to, from});
    }
    start.patched.program = program;
  }
  std::optional<Report> alone = play_alone(start, occasion);
  Report report = alone ? *std::move(alone)
                        : play_pair(recording_, occasion.trial, start, occasion.patch_player);
  report.method = start.method;
  return unless_diverged(std::move(report));
}

// Nothing if the first difference could change what the play counts for.
std::optional<Report> WindowPlays::play_alone(const PatchedStart& start,
                                              const Occasion& occasion) const {
  if (!original_) return std::nullopt;
  Report report = play_patch_alone(recording_, occasion.trial, start, occasion.patch_player);
  report.original = *original_;
  const std::optional<CheckResult>&ours = original_->check, &theirs = report.subject().check;
  const bool may_have_unearned_passes = ours && ours->first_failure && theirs->failures == 0 &&
                                        theirs->last_exercised < *ours->first_failure;
  if (report.doubt || may_have_unearned_passes) return std::nullopt;
  return report;
}

}  // namespace tickrec::rerun
