#include "rerun/trial/proof.hpp"

#include "game/server/config.hpp"
#include "rerun/trial/alternate_runs.hpp"
#include "rerun/trial/cause.hpp"
#include "rerun/trial/changed_files.hpp"
#include "rerun/trial/confirmation.hpp"
#include "rerun/trial/marked_failure.hpp"
#include "rerun/trial/server_inputs.hpp"

namespace tickrec::rerun {
namespace {

using enum Verdict;

constexpr const char* kFailsAgain = "the check still fails on the patch.";
// So many near the marked one, all gone, are as good as those of other plays.
constexpr size_t kFailuresThatExcludeLuck = 6;

struct Attempt : PatchRun {
  bool patch_failed = false;  // On the recorded inputs or on others.
  bool fails_from_step_0 = false;
  std::optional<FailedPlay> failed_play;
  bool is_direct = false;  // It first differs in the step of the original's first failure.
  bool lacks_decoded_inputs = false;  // Then no earlier start can help.

  Verdict verdict() const { return report.proof.value().verdict; }
};

Proof judge_failed_check(Recording& recording, const Report& report) {
  const Step first = report.steps.first;
  const Step failure = *report.patched->check->first_failure;
  const bool has_changed = report.first_difference && report.first_difference->step <= failure;
  if (first == Step(0) || has_changed) return {kStillFails, kFailsAgain};

  const Step earliest = earliest_start(recording, report.steps);
  const std::string advice =
      earliest >= first
          ? "No earlier step is kept."
          : fmt::format("Start earlier with --from {}; `tickrec find` shows when it first fails.",
                        earliest);
  if (failure == first) {
    return {
        kAlreadyBroken,
        fmt::format("the state is already broken at step {}, where the patch takes over.", first),
        advice};
  }
  return {kStillFails,
          fmt::format("the check still fails on the patch. It has changed nothing by then, so the "
                      "state may already be broken at step {}, where it takes over.",
                      first),
          advice};
}

// A fix to a server can move or change some thread's periodic save, and only the disk of the
// other plays can follow that. One of them has the recorded inputs, and must get through the whole
// window.
bool leaves_the_rest_to_other_plays(Recording& recording, const Report& report) {
  const std::optional<Step> failure = report.original.first_failure();
  return server_wire::Config::is_a_servers(recording.session().config()) && failure &&
         report.cut_short.value().why.kind != Doubt::Kind::kDecoder &&
         *failure < report.cut_short->step &&
         report.steps.last <= last_step_of_other_plays(recording, *failure);
}

// Nothing if the original fails and the patch does not.
std::optional<Proof> judge_recorded_inputs(Recording& recording, const Report& report) {
  if (report.verdict() == kDiverged)
    return Proof{kDiverged, "this build is not deterministic, so the bug cannot be repeated."};
  if (report.is_void()) return Proof{kInconclusive, report.doubt->reason, report.doubt->advice};
  if (report.patched->stop && report.patched->stop->step == Step(0))
    return Proof{kCrashed, "the patched build cannot open a room."};
  const bool has_a_test = report.original.check || report.original.stop;
  if (report.cut_short && has_a_test && !report.patched->first_failure() &&
      !leaves_the_rest_to_other_plays(recording, report))
    return Proof{kInconclusive, cut_short_text(report), report.cut_short->why.advice};
  if (!report.original.first_failure()) {
    return Proof{kNotReproduced,
                 report.original.check
                     ? "the check does not fail on the original, so it does not describe this bug."
                     : "the original does not crash. Describe the bug with --check."};
  }
  if (report.patched->stop) return Proof{kCrashed, "the patched build does not finish the steps."};
  const std::optional<CheckResult>& check = report.patched->check;
  if (check && check->first_failure) return judge_failed_check(recording, report);
  return std::nullopt;
}

Proof fails_otherwise(const Report& report, const Ending& ending) {
  if (ending.kind == Ending::Kind::kCheckErred) {
    return {kInconclusive,
            fmt::format("the patch passes on the recorded inputs, but {}.", ending.how),
            "Write the check for any play: test that what it reads is there."};
  }
  if (ending.kind == Ending::Kind::kStopped && !report.original.stop) {
    return {kInconclusive,
            fmt::format("the patch passes on the recorded inputs, but {}.", ending.how),
            "The original does not stop in that step. Fix that too."};
  }
  return {kInconclusive,
          fmt::format("the patch passes on the recorded inputs, but {}. It may only have steered "
                      "play past the bug, or put it off.",
                      ending.how),
          report.original.check
              ? "Fix that case too. If the check holds only for this recording, make it general."
              : "Fix that case too. If it is another crash, describe this one with --check."};
}

std::string advice_on(const Ending& cut_short) {
  if (cut_short.import.empty())
    return "List the game's files under ASSETS, and take its dice from a generator in the world.";
  return fmt::format(
      "If nothing of that call reaches the world, set TICKREC_ALLOW_IMPORTS={} for this command.",
      cut_short.import);
}

Proof has_too_few_plays(const OtherPlays& plays) {
  if (const size_t stopped = plays.begun - plays.finished - plays.cut_short;
      stopped > plays.cut_short) {
    return {
        kInconclusive,
        fmt::format("the patch passes on the recorded inputs, but that may be luck: in {} of {} "
                    "other plays both builds crash or hang.",
                    stopped, plays.begun),
        "Fix that too."};
  }
  const Ending& example = plays.last_cut_short;
  return {kInconclusive,
          fmt::format("the patch passes on the recorded inputs, but that may be luck: {} of {} "
                      "other plays end early, {}.",
                      plays.cut_short, plays.begun, "as where it " + example.how),
          advice_on(example)};
}

Proof may_have_steered(const Report& report, std::string_view why) {
  return {
      kInconclusive,
      fmt::format("the patch plays differently from step {}, so it may only have steered play "
                  "past the bug. {}",
                  report.first_departure().value_or(report.steps.first), why),
      "Change only what is wrong, and give a --check for the cause: one that first fails in the "
      "step that the patch first changes."};
}

Proof may_cure_only_once(std::string_view new_state) {
  return {
      kInconclusive,
      fmt::format("the patch passes, but {} is new, so it may cure the bug only the first time. "
                  "The original fails too seldom in other plays to try it again and again.",
                  new_state),
      "Prove the fix without its new state, or on a mark of play in which the bug is common."};
}

// The original fails on the recorded inputs, and the patch does not.
Attempt exclude_luck(Recording& recording, const Trial& trial, PatchRun run,
                     StageTimes& stage_times) {
  Report& report = run.report;
  const Step failure = report.original.first_failure().value();
  const bool is_exercised = !report.patched->check || report.patched->check->exercised > 0;
  const bool is_direct =
      is_exercised && first_changes_the_failure(recording, trial, report, failure, stage_times);
  const std::vector<std::string>& new_state =
      report.started_afresh.empty() ? report.new_state : report.started_afresh;
  const Search direct_search = new_state.empty() ? Search::kForFailures : Search::kForRecurrenceToo;
  const OtherPlays plays =
      play_in_other_ways(recording, trial, run, failure,
                         is_direct ? direct_search : Search::kForEscapesToo, new_state);
  stage_times.end("other_plays");
  if (plays.passes_from_step_0 == true) report.untried.reset();

  const std::string escapes =
      fmt::format("{} other plays, of which the original fails {}, at {} different steps",
                  plays.count, plays.escapes, plays.escaped_steps);
  const size_t passed = plays.count + plays.count_after;
  const std::string fixed =
      fmt::format("the recorded failure of step {} is gone, and the patch passed {} other plays",
                  failure, passed);
  if (!is_exercised && !plays.exclude_luck()) {
    report.proof = {kNeverExercised,
                    "the check is never exercised on the patch, which is not a pass."};
  } else if (plays.failure) {
    report.proof = fails_otherwise(report, plays.failure->ending);
  } else if (!plays.are_enough()) {
    report.proof = has_too_few_plays(plays);
  } else if (plays.cut_short_too_soon) {
    report.proof = {kInconclusive,
                    fmt::format("the patch passes on the recorded inputs, but may fail later, and "
                                "cannot be followed: it {}.",
                                plays.cut_short_too_soon->how),
                    advice_on(*plays.cut_short_too_soon)};
  } else if (plays.why_no_laps) {
    report.proof = {
        kInconclusive,
        fmt::format("the patch passes on the recorded inputs, but may only put the bug "
                    "off. Long plays cannot show that, since {}.",
                    *plays.why_no_laps),
        "Give a --check for the cause, such as a leak, which fails before it builds up."};
  } else if (plays.cut_short_from_step_0) {
    report.proof = {
        kInconclusive,
        fmt::format("the patch passes if it takes the world over, but cannot be followed "
                    "from step 0: it {}.",
                    plays.cut_short_from_step_0->how),
        fmt::format("{} With --from {} the proof is on the later steps alone.",
                    advice_on(*plays.cut_short_from_step_0), report.steps.first)};
  } else if (is_direct && !new_state.empty() && !plays.bug_recurs()) {
    report.proof = may_cure_only_once(new_state.front());
  } else if (is_direct && passed == 0) {
    report.proof = {
        kInconclusive,
        fmt::format("the patch passes on the recorded inputs, but that may be luck: the "
                    "check applies in none of {} other plays.",
                    plays.finished),
        "Write the check for any play, not for one step or one coincidence."};
  } else if (is_direct) {
    report.proof = {kProved, fixed + "."};
  } else if (!plays.exclude_luck()) {
    report.proof = may_have_steered(
        report, fmt::format("It passes {}, which is too few to exclude luck.", escapes));
  } else if (!acts_on_the_cause(recording, trial, report, failure, stage_times)) {
    report.proof = may_have_steered(report,
                                    "It passes other plays too, but is not seen to pass if it "
                                    "takes over just before the failure, so it "
                                    "may only make the bug rarer.");
  } else {
    report.proof = {kProved,
                    fmt::format("{}, of which the original failed {}.", fixed, plays.escapes)};
  }
  report.proof->plays_passed = passed;
  report.proof->plays_cut_short = plays.cut_short + plays.cut_short_after;
  return {std::move(run), plays.failure.has_value(), plays.passes_from_step_0 == false,
          plays.failure, is_direct};
}

// `proved` is a proof of the original's first failure. The marked one may be of another bug, which
// the patch has only missed since it moved the dice. If it came after all that the plays have
// varied, it needs plays of its own too.
void prove_marked_failure(Recording& recording, const Trial& trial, Attempt& proved,
                          StageTimes& stage_times) {
  Report& report = proved.report;
  const std::optional<CheckResult>& check = report.original.check;
  if (!check || check->failures < 2) return;
  Trial played = trial;
  played.steps = report.steps;
  const std::vector<StepRange> failures = failures_of_original(recording, played, stage_times);
  const size_t place = failures.empty() ? 0 : marked_failure(recording, failures);
  if (place == 0) return;

  const Step marked = failures[place].first;
  const size_t nearby = std::ranges::count_if(failures, [&](StepRange one) {
    return last_step_of_other_plays(recording, one.first) >= marked;
  });
  const bool is_common = nearby >= kFailuresThatExcludeLuck;
  const bool was_varied = marked <= last_step_of_other_plays(recording, *check->first_failure);
  if (was_varied && is_common) return;
  const Mending mending =
      mending_from(recording, trial, failures[place - 1].last + 1, marked, stage_times);
  const Proof may_be_another_bug = may_have_steered(
      report, fmt::format("It mends the failure of step {}, but the marked one of step {} may be "
                          "another bug.",
                          *check->first_failure, marked));
  // One old cause may show many times. But a patch that acts in the failing step would do so again.
  const bool may_be_luck = !is_common && (mending == Mending::kMaybeLuck ||
                                          (mending == Mending::kNone && proved.is_direct));
  if (was_varied) {
    if (may_be_luck) report.proof = may_be_another_bug;
    return;
  }

  const bool is_mended_alone = mending == Mending::kDirect;
  const OtherPlays plays =
      play_in_other_ways(recording, trial, proved, marked,
                         is_mended_alone ? Search::kForFailures : Search::kForEscapesNearby, {});
  stage_times.end("other_plays");
  const size_t passed = report.proof->plays_passed + plays.count + plays.count_after;
  const size_t cut_short = report.proof->plays_cut_short + plays.cut_short + plays.cut_short_after;
  if (plays.failure) {
    report.proof = fails_otherwise(report, plays.failure->ending);
  } else if (!plays.are_enough()) {
    report.proof = has_too_few_plays(plays);
  } else if (is_mended_alone || is_common || (plays.exclude_luck() && !may_be_luck)) {
    report.proof = {kProved, fmt::format("the recorded failures of steps {} and {} are gone, and "
                                         "the patch passed {} other plays.",
                                         *check->first_failure, marked, passed)};
  } else {
    report.proof = may_be_another_bug;
  }
  report.proof->plays_passed = passed;
  report.proof->plays_cut_short = cut_short;
  proved.patch_failed = plays.failure.has_value();
}

// The same for a crash or a hang that comes long after the check's first failure. That may be its
// cause, or another bug. No play so far has got to it, and none can while the check ends it first.
void prove_later_stop(Recording& recording, Trial trial, Attempt& proved, StageTimes& stage_times) {
  Report& report = proved.report;
  const std::optional<Stop>& stop = report.original.stop;
  const Step first = report.original.first_failure().value();
  if (!stop || stop->step <= last_step_of_other_plays(recording, first)) return;
  trial.check.reset();
  const Step late = stop->step - recording.session().steps_per_second();
  const bool is_mended_alone =
      mending_from(recording, trial, late, stop->step, stage_times) == Mending::kDirect;
  const OtherPlays plays =
      play_in_other_ways(recording, trial, proved, stop->step,
                         is_mended_alone ? Search::kForFailures : Search::kForEscapesNearby, {});
  stage_times.end("other_plays");
  Proof proof = *report.proof;
  if (plays.failure) {
    proof = fails_otherwise(report, plays.failure->ending);
  } else if (!plays.are_enough()) {
    proof = has_too_few_plays(plays);
  } else if (!is_mended_alone && !plays.bug_is_common()) {
    proof = may_have_steered(
        report, fmt::format("It mends the failure of step {}, but the stop of step {} may be "
                            "another bug.",
                            first, stop->step));
  }
  proof.plays_passed = report.proof->plays_passed;
  proof.plays_cut_short = report.proof->plays_cut_short;
  report.proof = proof;
  proved.patch_failed = plays.failure.has_value();
}

bool rests_on_raw_packets(Recording& recording, const PatchRun& run) {
  return server_wire::Config::is_a_servers(recording.session().config()) && run.start &&
         has_only_raw_packets(LogCursor(run.start->original.log_cursor).take(run.report.steps));
}

// Rule 36. Nothing if the proof has come to an end before any packet differs.
std::optional<Proof> judge_raw_packets(const Report& report) {
  constexpr const char* kAdvice =
      "Pass each input through tickrec_put_input() and tickrec_take_input() once the server has "
      "decoded it, and record the bug again.";
  const std::optional<Step>& differs = report.first_other_messages;
  if (report.proof && (!differs || report.patched->first_failure() <= differs ||
                       (report.proof->verdict != kStillFails && report.proof->verdict != kCrashed)))
    return std::nullopt;
  if (!differs) {
    return Proof{kInconclusive,
                 "the patch passes on the recorded packets, but that may be luck: raw packets "
                 "cannot be played in other ways.",
                 kAdvice};
  }
  return Proof{kInconclusive,
               fmt::format("the patch sends other packets from step {}. The recorded clients "
                           "answered the original's, so their packets prove nothing after that.",
                           *differs),
               kAdvice};
}

// Rule 36 again: even a server that takes decoded inputs still reads the recorded packets.
std::optional<Proof> judge_servers_new_stop(const Recording& recording, const Report& report) {
  const std::optional<Step>& differs = report.first_other_messages;
  if (!server_wire::Config::is_a_servers(recording.session().config()) || !report.proof ||
      report.proof->verdict != kCrashed || report.original.stop || !differs ||
      report.patched->first_failure() <= differs)
    return std::nullopt;
  return Proof{kInconclusive,
               fmt::format("the patched build does not finish step {}. It sends other packets from "
                           "step {}, so it may only have misread the recorded clients' answers.",
                           report.patched->stop->step, *differs),
               "Look at where it stops. If that is in its decoder, have it reject such a packet."};
}

Attempt attempt(Recording& recording, const Trial& trial, StageTimes& stage_times) {
  PatchRun run = run_patch(recording, trial, stage_times, Sequel::kConfirm);
  Report& report = run.report;
  if (trial.on_window) {
    Report window = report;
    account_for_files(trial, window);
    trial.on_window(window);
  }
  report.proof = judge_recorded_inputs(recording, report);
  if (const auto doubt = judge_raw_packets(report); doubt && rests_on_raw_packets(recording, run)) {
    report.proof = doubt;
    Attempt raw{std::move(run)};
    raw.lacks_decoded_inputs = true;
    return raw;
  }
  if (const auto doubt = judge_servers_new_stop(recording, report)) report.proof = doubt;
  if (!report.proof) {
    Attempt tried = exclude_luck(recording, trial, std::move(run), stage_times);
    if (tried.verdict() == kProved) prove_marked_failure(recording, trial, tried, stage_times);
    if (tried.verdict() == kProved) prove_later_stop(recording, trial, tried, stage_times);
    return tried;
  }
  if (report.proof->verdict == kNotReproduced) {  // A batch then goes by the comparison.
    const Proof proof = *std::exchange(report.proof, std::nullopt);
    Attempt compared{{confirm(recording, trial, std::move(run), stage_times)}};
    compared.report.proof = proof;
    return compared;
  }
  const bool patch_failed = report.patched && report.patched->first_failure();
  return {std::move(run), patch_failed};
}

bool may_have_started_too_late(const Attempt& first) {
  if (first.report.steps.first == Step(0) || first.report.is_void() || first.lacks_decoded_inputs)
    return false;
  return first.verdict() == kAlreadyBroken || first.verdict() == kStillFails ||
         first.verdict() == kCrashed || first.verdict() == kInconclusive;
}

// Then the failure says nothing of the patch: the world may have been spoilt before it played.
bool fails_before_any_change(const Attempt& one) {
  const Report& report = one.report;
  if (one.verdict() != kStillFails && one.verdict() != kCrashed) return false;
  const std::optional<Step> failure = report.patched->first_failure();
  return failure == report.original.first_failure() &&
         (!report.first_difference || report.first_difference->step > failure);
}

// A failure stands, unless the patch has none when it starts earlier.
bool overrules(const Attempt& earlier, const Attempt& first) {
  if (earlier.verdict() == kProved) return true;
  if (fails_before_any_change(first) && !earlier.patch_failed &&
      (earlier.verdict() == kInconclusive || earlier.verdict() == kNeverExercised))
    return true;
  if (earlier.report.is_void() || (earlier.report.cut_short && !earlier.patch_failed)) return false;
  if (earlier.verdict() == kInconclusive) return !earlier.patch_failed;
  return earlier.patch_failed &&
         (first.verdict() == kAlreadyBroken || first.verdict() == kInconclusive);
}

}  // namespace

Step earliest_start(Recording& recording, StepRange steps) {
  if (can_replay_from_step_0(recording, steps.last)) return Step(0);
  return recording.with_lead_up(steps).first;
}

Report run_proof(Recording& recording, const Trial& trial, StageTimes& stage_times) {
  Attempt first = attempt(recording, trial, stage_times);
  if (trial.first_step_is_chosen || !may_have_started_too_late(first)) return first.report;
  Trial longer = trial;
  // Rule 21: a crash may come only of the recorded world, however long ago that was made.
  const bool needs_own_past =
      first.verdict() == kCrashed && recording.reaches({Step(0), trial.steps.last});
  longer.steps.first = needs_own_past ? Step(0) : earliest_start(recording, trial.steps);
  longer.on_window = nullptr;
  longer.player = trial.player.silent();
  if (longer.steps.first >= trial.steps.first) return first.report;
  try {
    Attempt earlier = attempt(recording, longer, stage_times);
    const bool may_be_spoilt =
        earlier.verdict() == kAlreadyBroken || fails_before_any_change(earlier);
    if (may_be_spoilt && earlier.report.steps.first != Step(0) &&
        recording.reaches({Step(0), trial.steps.last})) {
      longer.steps.first = Step(0);
      if (trial.announce)
        trial.announce("The bug's cause may be older still. The patch now plays from step 0.");
      earlier = attempt(recording, longer, stage_times);
    }
    if (!overrules(earlier, first)) {
      const bool is_ruled_out = !may_be_spoilt || earlier.report.steps.first == Step(0);
      if (first.verdict() == kStillFails && is_ruled_out)
        first.report.proof = {kStillFails, kFailsAgain};
      return first.report;
    }
    // Its own plays were another draw.
    if (!earlier.patch_failed && first.failed_play &&
        fails_again(recording, longer, earlier, *first.failed_play))
      return first.report;
    if (earlier.report.steps.first == Step(0) && !earlier.report.from_step_0) {
      earlier.report.from_step_0 =
          first.fails_from_step_0
              ? fmt::format("the patch passes only if it does not play the steps up to {}.",
                            trial.steps.first)
              : fmt::format("the world of step {} may have been spoilt by the bug already.",
                            trial.steps.first);
    }
    return earlier.report;
  } catch (const Interrupted&) {
    throw;
  } catch (const NeedsLongerSteps&) {
    throw;
  } catch (const Error& error) {
    // The check may read what the world had yet to have, and unmarked history may just have gone.
    if (error.cause() != Cause::kInvalid && error.cause() != Cause::kUnavailable) throw;
    return first.report;
  }
}

}  // namespace tickrec::rerun
