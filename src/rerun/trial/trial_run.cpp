#include "rerun/trial/trial_run.hpp"

#include <future>

#include "base/readings.hpp"
#include "base/text.hpp"
#include "rerun/trial/control.hpp"
#include "rerun/trial/instruction_doubts.hpp"
#include "rerun/trial/older_sdk.hpp"
#include "rerun/trial/set_up.hpp"
#include "rerun/trial/side_by_side.hpp"

namespace tickrec::rerun {
namespace {

enum class Way : uint8_t {
  // A world that is not watched is restored on demand, a patch's original is mimicked, and a long
  // replay is played in segments.
  kQuick,
  kPlain,
};

std::string advice_on(types::Differences::Remedy remedy) {
  using enum types::Differences::Remedy;
  if (remedy == kKeepNumbers)
    return "Add new enumerators and rows last, or in a patch of their own.";
  if (remedy == kKeyByIds) return "Key that table by ids.";
  if (remedy == kKeepStruct)
    return "Keep the struct itself, or leave that string out with --ignore.";
  if (remedy == kIgnoreUnreached)
    return fmt::format("Keep a plain pointer to it. If it is a leak, use --ignore '{}'.",
                       types::kUnreachedPath);
  return "Build both with debug information, or leave that value out with --ignore.";
}

// One build and its check. It has a replay for as long as it runs.
struct Runner {
  explicit Runner(const Trial& trial) {
    if (trial.check) check.emplace(*trial.check);
  }

  void look() {
    if (check) check->look_at(replay->sight());
  }
  Side side() const { return {stop, check ? std::optional(check->result()) : std::nullopt}; }

  std::optional<Check> check;
  std::optional<Replay> replay;
  std::optional<Stop> stop;
};

class TrialRun {
 public:
  TrialRun(Recording& recording, const Trial& trial, StageTimes& stage_times, Way way)
      : recording_(recording),
        trial_(trial),
        stage_times_(stage_times),
        way_(way),
        original_(trial),
        patched_(trial) {
    report_.session = SessionId(recording.session().id());
    if (recording.mark()) report_.mark = MarkId(recording.mark()->id());
    report_.steps = trial.steps;
  }

  bool took_short_cut() const { return took_short_cut_; }

  Report run() {
    try {
      run_builds();
    } catch (const PastLiveRoomsDeath&) {
      throw;
    } catch (const Unrecorded& unrecorded) {
      if (!trial_.patched) throw;
      report_.doubt = doubt_about(unrecorded);
    }
    return std::move(report_);
  }

 private:
  void run_builds() {
    start();
    stage_times_.end("restore");
    while (original_.replay && original_.replay->step() < trial_.steps.first) advance_original();
    if (original_.replay && patched_.replay) hand_over();
    stage_times_.end("catch_up");
    if (original_.replay && !report_.doubt) play();
    if (trial_.hash_from_scratch && original_.replay && original_.replay->at_end()) {
      report_.full_hash = original_.replay->hash_from_scratch();
    }
    stage_times_.end("play");
    end_comparison();
    forget_unearned_passes();
    report_.original = original_.side();
    if (trial_.patched) report_.patched = patched_.side();
    if (const std::optional<Step> last = last_step_relied_on()) run_control(*last);
    if (!report_.doubt && older_sdk_)
      report_.doubt = older_sdk_->doubt(recording_, trial_, report_);
    if (!report_.doubt) instruction_doubts_.vouch_for(recording_, trial_, report_);
    if (set_up_) {
      set_up_->vouch_for(report_, guesses_, reloaded_);
      set_up_->test_made_up_fields(report_, made_up_);
      if (!report_.doubt && !report_.first_departure()) report_.doubt = doubt_about_files_;
      stage_times_.end("set_up");
    }
    if (!report_.doubt && !report_.first_departure()) report_.doubt = doubt_about_settings_;
    // The kernel is slow to take a world's pages back, and can do two at once.
    [[maybe_unused]] const auto freed =
        std::async(std::launch::async | std::launch::deferred, [this] { patched_.replay.reset(); });
    original_.replay.reset();
  }

  Doubt doubt_about(const Unrecorded& unrecorded) {
    const std::string reason = fmt::format("the patch {}.", unrecorded.what_it_does());
    if (dynamic_cast<const UnrecordableCall*>(&unrecorded) != nullptr) {
      return {reason,
              "If nothing of it reaches the world, use an OutsideWorld scope, or name it in "
              "TICKREC_ALLOW_IMPORTS for this command."};
    }
    throw_if_live_room_died_first();
    return {reason,
            "A re-run has only what the room read in that step. List a new file to read under "
            "ASSETS. With --afresh, a new file to write is taken to be no link."};
  }

  // The patch has read what the live room did not. If that died in the same step, only the original
  // can show whether it was still to read. Its own replay may be mimicking, or have ended.
  void throw_if_live_room_died_first() {
    if (!patched_.replay || patched_.replay->at_end() || patched_.replay->next_record().messages)
      return;
    Replay original(recording_, trial_.steps, {.player = trial_.player.silent()});
    try {
      while (!original.at_end()) original.advance();
    } catch (const Stopped&) {
      return;  // It dies where the live room did, so the read is the patch's own.
    }
  }

  bool is_handed_over() const { return trial_.steps.first != Step(0); }

  // The live room's hash of a step that it came out of would hide that the original hangs in it.
  std::optional<Step> stalled_step() const {
    const format::MarkInfo* const mark = recording_.mark();
    if (mark == nullptr || mark->origin() == format::MarkInfo::CRASH) return std::nullopt;
    // One that was refused at first may have been saved with the step as it ended.
    const bool is_hang = mark->origin() == format::MarkInfo::HANG || mark->was_a_hang();
    const Step marked(mark->step()), last = trial_.steps.last;
    // The mark may have been widened. Only the hang's own proof can do without the original there.
    if (is_hang && trial_.prove && !trial_.check && trial_.steps.first < marked && marked < last)
      return marked;
    return ends_unfinished() || (is_hang && marked == last) ? std::optional(last) : std::nullopt;
  }

  bool ends_unfinished() const {
    return recording_.unfinished_step_after(trial_.steps.last - 1) != nullptr;
  }

  void start() {
    const bool watch = trial_.patched || trial_.check;
    const bool mimics = way_ == Way::kQuick && trial_.patched && !stalled_step();
    ReplayOptions options{
        .player = trial_.player,
        .watch = watch,
        .play_first_step = trial_.check.has_value(),
        .wait_at_first_step = mimics,
        .worlds_may_lag = mimics && !trial_.check,
        .uses_spare_cores = way_ == Way::kQuick && !trial_.patched && trial_.jobs > 1,
        .restoring = way_ == Way::kQuick && !watch ? Restoring::kOnDemand : Restoring::kWhole};
    original_.replay.emplace(recording_, trial_.steps, options,
                             trial_.patched ? &*trial_.patched : nullptr);
    report_.checkpoint_step = original_.replay->checkpoint_step();
    took_short_cut_ = mimics || original_.replay->is_paged() || original_.replay->is_segmented();
    if (!trial_.patched) return;
    if (!is_handed_over()) control_from_0_.emplace(recording_, *original_.replay, trial_);
    patched_.replay.emplace(*original_.replay, *trial_.patched).go_on();
    // Read the schemas now, while the game is catching up.
    original_.replay->program();
    patched_.replay->program();
  }

  void hand_over() {
    older_sdk_.emplace(original_.replay->world(), patched_.replay->program().file());
    types::HandOver::Outcome outcome;
    try {
      outcome = patched_.replay->take_over(*original_.replay);
    } catch (const Error& error) {
      if (error.cause() != Cause::kRefused) throw;
      patched_.replay.reset();
      if (!is_handed_over()) {
        patched_.stop = stop_at_step_0(error);
        return;
      }
      outcome.doubts.push_back(printable(error.what()));
    }
    if (is_handed_over()) {
      set_up_.emplace(recording_, *original_.replay, trial_);
      report_.untried = {Step(1), trial_.steps.first};
    }
    if (!outcome.doubts.empty()) {
      report_.doubt = {fmt::format("the patch cannot take over the world of step {}: {}.",
                                   trial_.steps.first, outcome.doubts.front())};
      return;
    }
    note_new_state(outcome.new_state);
    if (report_.doubt) return;
    report_.hand_over_notes = std::move(outcome.notes);
    needs_control_ = outcome.needs_control;
    if (is_handed_over())
      growth_ = patched_.replay->world().world().size() - original_.replay->world().world().size();
    guesses_ = std::move(outcome.guesses);
    made_up_ = std::move(outcome.made_up);
    const auto& pages = patched_.replay->answer().pointing_pages();
    pointing_pages_.assign(pages.begin(), pages.end());
    comparison_.emplace(*original_.replay, *patched_.replay, trial_.ignored_paths);
  }

  // No test of other values could show what it would hold by now, so only the user may waive that.
  void note_new_state(const std::set<std::string>& names) {
    for (const std::string& name : names) {
      if (std::ranges::count(report_.started_afresh, printable(name)) == 0)
        report_.started_afresh.push_back(printable(name));
    }
    if (names.empty() || trial_.player.afresh) return;
    report_.doubt = {
        fmt::format("{} is new, and nothing says what it would hold by step {}.",
                    std::exchange(report_.started_afresh, {}).front(), trial_.steps.first),
        "With --afresh the patch takes over there, and its new state starts as in a new room."};
  }

  // If the patch cannot play the earlier steps, the key is a difference like any other.
  void note_gained_key(std::string_view key) {
    if (report_.doubt || trial_.player.afresh || trial_.first_step_is_chosen ||
        !can_replay_from_step_0(recording_, trial_.steps.last))
      return;
    report_.doubt = {fmt::format("{} may be new to its table, and have been set before step {}.",
                                 key, trial_.steps.first)};
  }

  void end_comparison() {
    if (!comparison_) return;
    reloaded_ = comparison_->redefinitions();
    report_.not_compared = comparison_->not_compared();
    comparison_.reset();
  }

  void play() {
    for (Step step = trial_.steps.first;; ++step) {
      look_at(step);
      const bool check_failed = original_.check && original_.check->result().failures > 0;
      if (trial_.stop_at_failed_check && check_failed) report_.steps.last = step;
      if (step == report_.steps.last || report_.doubt) return;

      if (patched_.replay) advance_patched();
      const Replay* const patched = patched_.replay ? &*patched_.replay : nullptr;
      if (original_.replay && !original_.replay->advance_like(patched)) advance_original();
      if (original_.stop && original_.stop->kind == Stop::Kind::kDiverged) return;
      if (!original_.replay && !patched_.replay) return;
    }
  }

  void advance(Runner& runner) {
    try {
      runner.replay->advance();
      if (trial_.progress) trial_.progress(runner.replay->step(), trial_.steps);
    } catch (const Stopped& stopped) {
      runner.stop = stopped.stop();
      note_parting(runner.stop->step);
      note_stop(runner.stop->step);
      end_comparison();
      runner.replay.reset();
    }
  }

  // A difference stands, whatever the patch asks for in a later step.
  void advance_patched() {
    try {
      advance(patched_);
    } catch (const Unrecorded& unrecorded) {
      if (!report_.first_difference) throw;
      report_.cut_short = {patched_.replay->step() + 1, doubt_about(unrecorded)};
      patched_.replay.reset();
    }
  }

  void advance_original() {
    const bool finished_live = original_.replay->next_record().messages.has_value();
    advance(original_);
    Stop* const stop = original_.stop ? &*original_.stop : nullptr;
    if (stop == nullptr || stop->kind == Stop::Kind::kDiverged || !finished_live) return;
    if (stop->kind == Stop::Kind::kHung) {
      // The mark is of this hang, though the live room came out of it in the end.
      if (stop->step == stalled_step() || (stop->step == trial_.steps.last && ends_unfinished()))
        return;
      fail(Cause::kUnavailable, "the game {}; allow it longer with --step-timeout", stop->how);
    }
    *stop = {Stop::Kind::kDiverged, stop->step, stop->how + ", which the live room finished"};
  }

  void look_at(Step step) {
    if (original_.replay) {
      note_hash(step);
      if (set_up_ && step > trial_.steps.first) note_files_read_back(step);
      original_.look();
    }
    if (!patched_.replay) return;
    patched_.look();
    // The world that is handed over is the original's work, so passing on it is no credit.
    const bool handed_over = step == trial_.steps.first && is_handed_over();
    if (patched_.check && handed_over) patched_.check->forget_passes();
    if (report_.first_difference || report_.doubt) return;
    instruction_doubts_.note(*patched_.replay);
    if (comparison_) {
      compare(step);
    } else {
      report_.first_difference = {step, {{"the step", original_.stop->how, "finished it"}}};
    }
  }

  void note_hash(Step step) {
    if (trial_.list_hashes) report_.hashes.push_back(StateHash{original_.replay->answer().hash()});
    if (original_.replay->record().hash) {
      report_.last_matched = step;
      return;
    }
    if (!original_.replay->record().messages) report_.outlived_live_room = true;
    report_.unverified.add({step, step});
  }

  // Such a file is the original's work, and the patch might have written something else.
  void note_files_read_back(Step step) {
    if (doubt_about_files_) return;
    for (const Reading& reading : unpack_readings(original_.replay->record().readings)) {
      if (reading.kind != ReadingKind::kReadBack || reading.number < step - trial_.steps.first)
        continue;
      doubt_about_files_ = {fmt::format(
          "step {} reads {}, which the game may have written before the patch took over.", step,
          printable(reading.path))};
      return;
    }
  }

  void compare(Step step) {
    types::Differences found = comparison_->compare();
    if (!found.are_alike || !found.values.empty()) note_parting(step);
    note_new_state(found.new_variables);
    if (found.gained_key) note_gained_key(*found.gained_key);
    if (report_.doubt && step != trial_.steps.first) return;
    if (found.values.empty() && !found.unsettled) return note_settings(step);
    if (found.since_first_step) step = trial_.steps.first;
    end_comparison();

    if (found.values.empty()) {
      report_.doubt = {fmt::format("the state may differ in step {}: {}.", step, *found.unsettled),
                       advice_on(found.remedy)};
    } else if (step == trial_.steps.first && is_handed_over()) {
      const types::Difference& first = found.values.front();
      report_.doubt = {fmt::format("taking the world of step {} over changes {} from {} to {}.",
                                   step, first.path, first.original, first.patched)};
    } else {
      report_.first_difference = {step, std::move(found.values), found.more_values};
      if (!trial_.check) patched_.replay->stop_watching();
      if (!trial_.finish_original) original_.replay.reset();
      if (!relies_on_every_step()) run_control(step);  // Now, while the patched build plays on.
    }
  }

  void note_settings(Step step) {
    if (step != report_.steps.last || !trial_.only_compares()) return;
    if (const auto unlike = comparison_->unlike_setting()) {
      doubt_about_settings_ = {
          fmt::format("after step {} {}, which later steps may depend on.", step, *unlike),
          "Nothing else differs in these steps. Change that setting in a patch of its own."};
    }
  }

  // Until its first difference the patch only repeats the original. If that goes on to fail, those
  // passes say nothing of the patch.
  void forget_unearned_passes() {
    if (!report_.first_difference || !trial_.check || original_.check->result().failures == 0)
      return;
    if (patched_.check->result().last_exercised < report_.first_difference->step)
      patched_.check->forget_passes();
  }

  // The builds are no longer alike in every way, as of `step`.
  void note_parting(Step step) {
    if (control_ || !comparison_ || !(needs_control_ || (growth_ > 0 && ends_unfinished()))) return;
    original_.replay->stop_lagging();
    control_.emplace(*original_.replay, std::max(trial_.steps.first, step - 1),
                     patched_.replay->program(), pointing_pages_, growth_, trial_);
  }

  // One build has stopped in `step`, and the other may not.
  void note_stop(Step step) {
    if (!comparison_ || !is_handed_over()) return;
    if (const auto doubt = comparison_->doubt_about_departures())
      report_.doubt = {
          fmt::format("step {} may not show the patch's own doing: {}.", step, *doubt)};
  }

  bool relies_on_every_step() const { return trial_.check || trial_.shown; }

  // Nothing if the report does not put anything down to the patch. A patch that made its own world
  // really does all that follows its first departure.
  std::optional<Step> last_step_relied_on() const {
    if (report_.verdict() != Verdict::kCrashed && report_.verdict() != Verdict::kDiffers)
      return std::nullopt;
    if (!is_handed_over()) return report_.first_departure();
    if (patched_.stop) return patched_.stop->step;
    return relies_on_every_step() || original_.stop ? report_.steps.last
                                                    : report_.first_difference->step;
  }

  void run_control(Step last) {
    if (report_.doubt || (!control_ && !control_from_0_)) return;
    stage_times_.end("play");
    report_.doubt = control_ ? control_->doubt_about(report_, last)
                             : control_from_0_->doubt_about(report_, last);
    control_from_0_.reset();
    stage_times_.end("control");
  }

  Recording& recording_;
  const Trial& trial_;
  StageTimes& stage_times_;
  const Way way_;
  bool took_short_cut_ = false;
  Report report_;
  Runner original_;
  Runner patched_;
  std::optional<SideBySide> comparison_;
  std::optional<SetUpTest> set_up_;
  InstructionDoubts instruction_doubts_;
  std::optional<OlderSdk> older_sdk_;
  std::optional<Doubt> doubt_about_files_;
  std::optional<Doubt> doubt_about_settings_;
  types::Redefinitions reloaded_;
  bool needs_control_ = false;
  uint64_t growth_ = 0;  // Of the world, by the hand-over.
  std::set<std::string> guesses_;
  std::set<std::string> made_up_;
  std::vector<uint32_t> pointing_pages_;
  std::optional<ControlFromStep0> control_from_0_;
  std::optional<ControlRun> control_;
};

// A game that keeps state outside its world, or hands the world to the system, can diverge only
// because of a short cut. So the plain way has the last word.
Report run_either_way(Recording& recording, const Trial& trial, StageTimes& stage_times) {
  if (!trial.hash_from_scratch) {
    try {
      TrialRun quick(recording, trial, stage_times, Way::kQuick);
      Report report = quick.run();
      if (report.verdict() != Verdict::kDiverged || !quick.took_short_cut()) return report;
    } catch (const Pager::Failed&) {
      stage_times.end("restore");
    }
  }
  return TrialRun(recording, trial, stage_times, Way::kPlain).run();
}

}  // namespace

Report run_steps(Recording& recording, const Trial& trial, StageTimes& stage_times) {
  try {
    return run_either_way(recording, trial, stage_times);
  } catch (const PastLiveRoomsDeath&) {
    if (trial.steps.count() == 1) throw;
    Trial finished = trial;
    finished.steps.last = trial.steps.last - 1;
    Report report = run_either_way(recording, finished, stage_times);
    report.outlived_live_room = true;
    return report;
  }
}

}  // namespace tickrec::rerun
