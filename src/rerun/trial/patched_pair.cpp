#include "rerun/trial/patched_pair.hpp"

#include <future>

#include "base/limits.hpp"
#include "base/text.hpp"
#include "rerun/replay/traffic.hpp"
#include "rerun/trial/decoder_probe.hpp"
#include "rerun/trial/runner.hpp"
#include "rerun/trial/server_inputs.hpp"
#include "rerun/trial/side_by_side.hpp"

namespace tickrec::rerun {
namespace {

// A patch that is only compared plays on this long after its first difference, in case it crashes.
constexpr uint64_t kSecondsAfterDifference = 180;
// Copying this much of a world takes about as long as a light step.
constexpr uint64_t kBytesCopiedInAStep = limits::kMiB;
// A patch may take this many times as long over a step as the original does.
constexpr int kSlowestPatch = 4;

Doubt doubt_about(const Unrecorded& unrecorded) {
  if (dynamic_cast<const RefusedCall*>(&unrecorded) != nullptr) {
    return {Doubt::Kind::kUnrecorded, fmt::format("the patch {}.", unrecorded.what_it_does()),
            "Have the game carry on if that call fails."};
  }
  const bool is_a_call = dynamic_cast<const UnrecordableCall*>(&unrecorded) != nullptr;
  return {Doubt::Kind::kUnrecorded, fmt::format("the patch {}.", unrecorded.what_it_does()),
          is_a_call
              ? "If nothing of it reaches the world, use an OutsideWorld scope, or name it in "
                "TICKREC_ALLOW_IMPORTS for this command."
              : "A re-run has only what the room read in that step. Give a new file to read "
                "with --file. With --afresh, a new file to write is taken to be no link. With "
                "--from 0, what earlier steps used is known too."};
}

Doubt doubt_about_inputs(Step step) {
  return {
      Doubt::Kind::kDecoder,
      fmt::format("in step {} the patch gives other bytes to tickrec_put_input(), or takes them "
                  "sooner, but a re-run can only take the inputs that the live room decoded.",
                  step),
      "Make the change after tickrec_take_input(), or record the patched server. If "
      "an input has padding, clear it."};
}

class PatchedPair {
 public:
  PatchedPair(Recording& recording, const Trial& trial, const PatchedStart& start,
              const PatchedStep& on_step, bool shares_steps)
      : recording_(recording),
        trial_(trial),
        start_(start),
        on_step_(on_step),
        shares_steps_(shares_steps),
        agreed_(start.original),
        report_(blank_report(recording, trial.steps)),
        original_(trial),
        patched_(trial) {
    TICKREC_ASSERT(start.original.step == start.patched.step);
  }

  Report run(const PlayerOptions& patch_player) {
    const Step first = start_.patched.step;
    patch_player_ = &patch_player;
    if ((!log_stands_in() || start_.is_about_to_depart) && !has_original_started_)
      start_original(first);
    if (log_stands_in() && start_.patched.world)
      report_.not_compared = ignored_parts(trial_, start_);
    start_patched(patch_player);
    if (!has_original_started_ && !start_.patched.world && !repeats_live_step())
      start_original(first);
    if (patched_.replay && is_alone_ && !trial_.check) patched_.replay->stop_watching();
    if (patched_.replay) play(first);
    if (trial_.hash_from_scratch && original_.replay && original_.replay->at_end())
      report_.full_hash = original_.replay->hash_from_scratch();
    forget_unearned_passes();
    judge_exit();
    report_.original = original_.side();
    report_.patched = patched_.side();
    if (!report_.doubt && !report_.first_departure() && report_.possible_difference)
      report_.doubt = report_.possible_difference->why;
    values_.reset();
    // The kernel is slow to take a world's pages back, and can do two at once.
    [[maybe_unused]] const auto freed =
        std::async(std::launch::async | std::launch::deferred, [this] { patched_.replay.reset(); });
    original_.replay.reset();
    return std::move(report_);
  }

  Report run_alone(const PlayerOptions& patch_player) {
    is_alone_ = has_original_started_ = true;  // As if that had ended already.
    return run(patch_player);
  }

  bool has_shared_steps() const { return agreed_.world != start_.original.world; }

 private:
  bool plays_as_live() const { return !trial_.player.still_step; }

  // For the original, as long as the patch has its hashes and messages.
  bool log_stands_in() const {
    return has_recorded_addresses() && start_.original.world && plays_as_live() &&
           !trial_.list_hashes && !trial_.hash_from_scratch && !decodes_inputs_;
  }

  bool has_recorded_addresses() const {
    return start_.has_recorded_world() || start_.has_recorded_addresses;
  }

  bool repeats_live_step() {
    return patched_.replay &&
           repeats_live_room(patched_.replay->record(), patched_.replay->answer());
  }

  void start_original(Step step) {
    has_original_started_ = true;
    original_.replay.emplace(
        recording_.session(), has_shared_steps() ? agreed_ : start_.original,
        StepRange{step, trial_.steps.last},
        ReplayOptions{.player = trial_.player.silent(), .watch = true, .verify = plays_as_live()});
    while (original_.replay && original_.replay->step() < step)
      advance_original(original_, recording_);
  }

  void start_patched(const PlayerOptions& player) {
    try {
      const StepRange steps{start_.patched.step, trial_.steps.last};
      ReplayOptions options{.player = player,
                            .watch = true,
                            .watch_once_it_departs = log_stands_in() && !trial_.check,
                            .verify = false};
      if (start_.alike_until) {
        options.uses_spare_cores = true;
        options.last_split = *start_.alike_until;
        patched_.replay.emplace(recording_, steps, options, &start_.patched.library);
      }
      if (!patched_.replay ||
          patched_.replay->step() != steps.first)  // It may be out of reach now.
        patched_.replay.emplace(recording_.session(), start_.patched, steps, options);
      if (shares_steps_) {
        patched_.replay->player().world().before_each_step(
            [this](const Answer& answer) { keep_world_if_it_departs(answer); });
      }
    } catch (const Unrecorded& unrecorded) {
      report_.doubt = doubt_about(unrecorded);
    } catch (const GameDidNotStart& error) {
      patched_.stop = {
          Stop::Kind::kCrashed, start_.patched.step,
          fmt::format("cannot {} ({})", start_.patched.world ? "load the world" : "open a room",
                      printable(error.what()))};
    }
  }

  void play(Step first) {
    look_at(first);
    for (Step step = first + 1; step <= trial_.steps.last && !report_.doubt; ++step) {
      if (patched_.replay) advance_patched();
      if (original_.replay) {
        advance_original(original_, recording_);
      } else if (!has_original_started_ && !repeats_live_step()) {
        start_original(step);
      }
      if (original_.stop && original_.stop->kind == Stop::Kind::kDiverged) return;
      require_time_for_slow_step(step);
      if (!report_.first_difference && patched_.has_taken_undecoded_in(step) &&
          !original_.has_taken_undecoded_in(step))
        doubt_other_inputs(step);
      if (!original_.replay && !patched_.replay) return;
      if (report_.first_difference) end_at_other_inputs(step);
      look_at(step);
      if (report_.first_difference && report_.first_difference->step == step)
        end_at_other_inputs(step + 1);
      if (step < trial_.steps.last && has_played_enough(step)) {
        report_.unplayed = {step + 1, trial_.steps.last};
        return;
      }
    }
  }

  // Rule 36: for as long as the patch sends what the live room did, the recorded packets are still
  // its own, and so is what it decodes. After that, only a change to its decoder counts. Nothing is
  // known from the step in which it takes others.
  void end_at_other_inputs(Step unknown) {
    if (!original_.replay || !patched_.replay) return;
    const uint64_t originals = original_.replay->answer().decoded_inputs();
    if (originals == patched_.replay->answer().decoded_inputs() ||
        (report_.first_other_messages &&
         decoder_.decodes_alike(patched_.replay->step(), originals, *patch_player_)))
      return;
    report_.cut_short = {unknown, doubt_about_inputs(patched_.replay->step())};
    patched_.replay.reset();
  }

  void require_time_for_slow_step(Step step) const {
    const std::optional<Stop>& stop = patched_.stop;
    if (!stop || stop->kind != Stop::Kind::kHung || stop->step != step || !original_.replay) return;
    const std::chrono::milliseconds taken(original_.replay->answer().step_ms());
    if (kSlowestPatch * taken > trial_.player.step_timeout)
      throw NeedsLongerSteps(*stop, 2 * kSlowestPatch * taken);
  }

  // A server that has exited fails nothing more, which is no credit. So an exit that the original
  // does not make is a stop, or with code 0 the end of what is known.
  void judge_exit() {
    const std::optional<ServerExit>&exit = patched_.exit, &originals = original_.exit;
    if (!exit || !report_.first_difference || !is_exit_compared_) return;
    const std::optional<Step> failure = original_.side().first_failure();
    if (originals && originals->code == exit->code && exit->step > failure) return;
    if (original_.stop && is_asked_to_end_) return;
    if (exit->code != 0) {
      patched_.stop = {Stop::Kind::kCrashed, exit->step, exit->how()};
    } else if (failure || trial_.check) {
      report_.cut_short = {
          exit->step + 1,
          {Doubt::Kind::kExit, fmt::format("the patch {}, and the original did not.", exit->how()),
           "An exit fixes nothing. If the server is meant to end there, mark a play that goes "
           "on."}};
    }
  }

  // So far the patch has made the original's worlds, so that can go on from the last one in sight.
  void keep_world_if_it_departs(const Answer& next) {
    WatchedWorld& world = patched_.replay->player().world();
    if (!has_original_started_ && !repeats_live_room(patched_.replay->next_record(), next) &&
        (agreed_.step - start_.original.step) * kBytesCopiedInAStep >= world.view().size())
      agreed_.world = world.save();
  }

  void note_agreement(Step step) {
    note_live_step(patched_.replay->record(), report_);
    report_.covered.by_hash.add({step, step});
    const Answer& answer = patched_.replay->answer();
    if (answer.withholds_world()) return;
    show_as_original(*patched_.replay);
    agreed_.step = step;
    agreed_.hash = StateHash{answer.hash()};
    agreed_.log_cursor.at(step);
    agreed_.log_cursor.forget_before(step);
  }

  // A check may keep parts of the world from step to step, so it has one view of either process's.
  void show_as_original(Replay& replay) {
    if (!original_.check || replay.step() < trial_.first_checked) return;
    originals_world_ = replay.player().world().view();
    Sight sight = replay.sight();
    sight.world = types::WorldView::following(*start_.original.program, originals_world_);
    original_.check->look_at(sight);
  }

  bool repeats_live_room(const StepRecord& live, const Answer& answer) const {
    if (live.step == stalled_step_) return false;
    return live.hash == StateHash{answer.hash()} &&
           live.messages == MessageDigest{answer.digest()} && answer.other_settings().empty();
  }

  bool has_played_enough(Step step) const {
    if (report_.first_difference && trial_.stop_at_difference) return true;
    if (!report_.first_difference && report_.possible_difference && trial_.stop_at_doubt)
      return true;
    return report_.first_difference && !trial_.finish_original &&
           step - report_.first_difference->step >=
               kSecondsAfterDifference * recording_.session().steps_per_second();
  }

  // A difference stands, whatever the patch asks for in a later step.
  void advance_patched() {
    try {
      patched_.advance();
    } catch (const Unrecorded& unrecorded) {
      if (report_.first_difference) {
        throw_if_live_room_died_first();
        report_.cut_short = {patched_.replay->step() + 1, doubt_about(unrecorded)};
      } else {
        report_.doubt = doubt_about(unrecorded);
      }
      patched_.replay.reset();
    }
  }

  // The patch has read what the live room did not. If that died in the same step, only the original
  // can show whether it was still to read.
  void throw_if_live_room_died_first() {
    if (original_.replay || original_.stop || patched_.replay->next_record().messages) return;
    start_original(patched_.replay->step() + 1);
    original_.replay.reset();
  }

  void look_at(Step step) {
    if (original_.replay) {
      if (trial_.list_hashes)
        report_.hashes.push_back(StateHash{original_.replay->answer().hash()});
      note_live_step(original_.replay->record(), report_);
      show_as_original(*original_.replay);
    }
    if (!patched_.replay) return;
    if (!has_original_started_) note_agreement(step);
    patched_.look();
    report_.recorded_files.note(patched_.replay->record().readings);
    if (patched_.exit && patched_.exit->step == step)
      is_exit_compared_ = original_.replay || original_.stop;
    if (!patched_.exit || patched_.exit->step == step)
      is_asked_to_end_ = is_asked_to_end_ || asks_to_end(patched_.replay->record());
    const auto& live_messages = patched_.replay->record().messages;
    if (!report_.first_other_messages && step > start_.patched.step && live_messages &&
        live_messages != MessageDigest{patched_.replay->answer().digest()})
      report_.first_other_messages = step;
    // The first world is the original's work, so passing on it is no credit.
    if (patched_.check && step == start_.patched.step && step != Step(0))
      patched_.check->forget_passes();
    if (report_.first_difference) return;
    if (on_step_) on_step_(*patched_.replay);
    if (original_.stop) {
      report_.first_difference = {step, {{"the step", original_.stop->how, "finished it"}}};
    } else if (original_.replay) {
      compare(step);
    }
    if (!report_.first_difference) return;
    if (report_.possible_difference && !report_.loaded &&
        report_.possible_difference->step >= report_.first_difference->step)
      report_.possible_difference.reset();
    values_.reset();
    if (!trial_.check) patched_.replay->stop_watching();
    if (!trial_.finish_original) original_.replay.reset();
  }

  void compare(Step step) {
    const bool has_same_bytes = has_recorded_addresses() && original_.replay->answer().hash() ==
                                                                patched_.replay->answer().hash();
    if (!has_same_bytes && !values_) {
      report_.first_byte_difference = step;
      values_.emplace(*original_.replay, *patched_.replay, start_.comparing, report_);
    }
    if (step == trial_.steps.last) note_other_setting(step);
    std::vector<types::Difference> found;
    if (const auto message = other_message()) found.push_back(*message);
    if (values_) {
      values_->compare(found);
    } else if (!found.empty()) {
      report_.first_difference = {step, std::move(found)};
    }
    if (const auto result = report_.first_difference ? std::nullopt : other_result_of_check())
      report_.first_difference = {step, {*result}};
    if (!report_.first_difference && step > start_.patched.step &&
        original_.replay->answer().decoded_inputs() != patched_.replay->answer().decoded_inputs())
      doubt_other_inputs(step);
    if (!report_.first_difference && start_.lacks_earlier_inputs && step > start_.patched.step &&
        original_.replay->answer().input_calls() != patched_.replay->answer().input_calls())
      doubt_other_inputs(step);
    // Only in a step that the original has finished: one that crashed had yet to take the rest.
    if (!report_.first_difference && patched_.replay->answer().has_missed_own_input() &&
        !original_.replay->answer().has_missed_own_input())
      doubt_other_inputs(step);
    if (!report_.first_difference && !report_.possible_difference && !report_.doubt)
      (has_same_bytes ? report_.covered.by_hash : report_.covered.by_values).add({step, step});
  }

  // Rule 36: the patch goes on to take the live room's inputs, and not those that it has decoded.
  void doubt_other_inputs(Step step) { report_.doubt = doubt_about_inputs(step); }

  // Such a setting is outside the world, so no hash covers it.
  void note_other_setting(Step step) {
    const auto& originals = original_.replay->answer().other_settings();
    for (const auto& [name, digest] : patched_.replay->answer().other_settings()) {
      if (report_.possible_difference || (originals.contains(name) && originals.at(name) == digest))
        continue;
      report_.possible_difference = {
          step,
          {Doubt::Kind::kSetting,
           fmt::format(
               "after step {} {} is not as in the original, which later steps may depend on.", step,
               printable(name)),
           "Nothing else differs in these steps. Put that setting back, or change it in a patch of "
           "its own."}};
    }
  }

  std::optional<types::Difference> other_message() {
    Replay& original = *original_.replay;
    const Answer& theirs = patched_.replay->answer();
    if (original.step() > start_.original.step)
      return original.answer().digest() == theirs.digest()
                 ? std::nullopt
                 : compare_messages(original.answer().messages(), theirs.messages());
    // A room that took its world over sent nothing at step 0.
    if (start_.patched.world || !recording_.session().parent_session().empty() ||
        original.record().messages == MessageDigest{theirs.digest()})
      return std::nullopt;
    return types::Difference{"outgoing messages", "as logged", "others"};
  }

  // It settles whether bytes that the comparer could not explain are state.
  std::optional<types::Difference> other_result_of_check() const {
    if (!trial_.check || !report_.possible_difference) return std::nullopt;
    const uint64_t ours = original_.check->result().failures;
    const uint64_t theirs = patched_.check->result().failures;
    if (ours == theirs) return std::nullopt;
    return types::Difference{"failures of the check", fmt::to_string(ours), fmt::to_string(theirs)};
  }

  // Until its first difference the patch only repeats the original. If that goes on to fail, those
  // passes say nothing of the patch.
  void forget_unearned_passes() {
    if (!report_.first_difference || !trial_.check || original_.check->result().failures == 0)
      return;
    if (patched_.check->result().last_exercised < report_.first_difference->step)
      patched_.check->forget_passes();
  }

  Recording& recording_;
  const Trial& trial_;
  const PatchedStart& start_;
  const PatchedStep& on_step_;
  const bool shares_steps_;
  Snapshot agreed_;  // Its world is that of the start, until the patch departs.
  BytesView originals_world_;
  const std::optional<Step> stalled_step_ = stalled_step(recording_, trial_);
  const bool decodes_inputs_ = start_.decodes_inputs();
  const PlayerOptions* patch_player_ = nullptr;  // While it runs.
  DecoderProbe decoder_{recording_, trial_, start_};
  Report report_;
  Runner original_;
  Runner patched_;
  bool has_original_started_ = false;
  bool is_alone_ = false;
  bool is_exit_compared_ = false;  // The original was played as far as the patch's exit.
  bool is_asked_to_end_ = false;
  std::optional<SideBySide> values_;  // From the first step whose bytes differ.
};

}  // namespace

Report play_pair(Recording& recording, const Trial& trial, const PatchedStart& start,
                 const PlayerOptions& patch_player, const PatchedStep& on_step) {
  // A restored engine builds its statics again.
  PatchedPair pair(recording, trial, start, on_step,
                   !start.original.program->definition().owns_its_memory);
  Report report = pair.run(patch_player);
  if (report.verdict() != Verdict::kDiverged || !pair.has_shared_steps()) return report;
  // It may have state outside its world, which only those steps would have made.
  return PatchedPair(recording, trial, start, on_step, false).run(patch_player.silent());
}

std::vector<std::string> ignored_parts(const Trial& trial, const PatchedStart& start) {
  if (trial.ignored_paths.empty()) return {};
  return types::Comparison(start.original.view(), start.patched.view(), start.comparing)
      .not_compared();
}

Report play_patch_alone(Recording& recording, const Trial& trial, const PatchedStart& start,
                        const PlayerOptions& patch_player) {
  return PatchedPair(recording, trial, start, {}, false).run_alone(patch_player);
}

}  // namespace tickrec::rerun
