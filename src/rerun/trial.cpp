#include "rerun/trial.hpp"

#include <future>

#include "game/types/hand_over.hpp"
#include "rerun/divergence.hpp"
#include "rerun/patch/control.hpp"
#include "rerun/patch/side_by_side.hpp"

namespace tickrec::rerun {
namespace {

enum class Way : uint8_t {
  kQuick,  // A world that is not watched is restored on demand, and a patch's original is mimicked.
  kPlain,
};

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
  TrialRun(Recording& recording, const Trial& trial, Laps& laps, Way way)
      : recording_(recording),
        trial_(trial),
        laps_(laps),
        way_(way),
        original_(trial),
        patched_(trial) {
    report_.session = SessionId(recording.session().id());
    if (recording.mark()) report_.mark = MarkId(recording.mark()->id());
    report_.steps = trial.steps;
  }

  bool took_short_cut() const { return took_short_cut_; }

  Report run() {
    start();
    laps_.end("restore");
    while (original_.replay && original_.replay->step() < trial_.steps.first) advance_original();
    if (original_.replay && patched_.replay) hand_over();
    laps_.end("catch_up");
    if (original_.replay) play();
    if (trial_.hash_from_scratch && original_.replay && original_.replay->at_end()) {
      report_.full_hash = original_.replay->hash_from_scratch();
    }
    laps_.end("play");
    end_comparison();
    forget_unearned_passes();
    report_.original = original_.side();
    if (trial_.patched) report_.patched = patched_.side();
    if (const std::optional<Step> last = last_step_relied_on()) run_control(*last);
    // The kernel is slow to take a world's pages back, and can do two at once.
    [[maybe_unused]] const auto freed =
        std::async(std::launch::async | std::launch::deferred, [this] { patched_.replay.reset(); });
    original_.replay.reset();
    return std::move(report_);
  }

 private:
  void start() {
    const bool watch = trial_.patched || trial_.check;
    const bool mimics = way_ == Way::kQuick && trial_.patched;
    const ReplayOptions options{
        .player = trial_.player,
        .watch = watch,
        .play_first_step = trial_.check.has_value(),
        .wait_at_first_step = mimics,
        .debug_info = trial_.patched ? format::DebugInfo::kWith : format::DebugInfo::kWithout,
        .restoring = way_ == Way::kQuick && !watch ? Restoring::kOnDemand : Restoring::kWhole};
    original_.replay.emplace(recording_, trial_.steps, options,
                             trial_.patched ? &*trial_.patched : nullptr);
    report_.checkpoint_step = original_.replay->checkpoint_step();
    took_short_cut_ = mimics || original_.replay->is_paged();
    if (!trial_.patched) return;
    patched_.replay.emplace(*original_.replay, *trial_.patched).go_on();
    // Read the schemas now, while the game is catching up.
    original_.replay->program();
    patched_.replay->program();
  }

  void hand_over() {
    try {
      report_.hand_over_notes = patched_.replay->take_over(*original_.replay);
    } catch (const Error& error) {
      if (error.cause() != Cause::kRefused || trial_.steps.first == Step(0)) throw;
      fail(Cause::kRefused,
           "the patched build cannot take over the world of step {}: {}\nWith --from 0 it makes a "
           "world of its own, if the session is still kept from its start.",
           trial_.steps.first, error.what());
    }
    const auto& pages = patched_.replay->answer().pointing_pages();
    pointing_pages_.assign(pages.begin(), pages.end());
    note_doubts();
    comparison_.emplace(*original_.replay, *patched_.replay);
  }

  void end_comparison() {
    if (!comparison_) return;
    report_.not_compared = comparison_->not_compared();
    comparison_.reset();
    if (trial_.steps.first == Step(0)) return;
    report_.not_compared.push_back(fmt::format(
        "what the original had set up by step {}, through constructors, heap_bytes or the "
        "initialisers of members, globals and statics. To try a change to those, use --from 0",
        trial_.steps.first));
  }

  void play() {
    for (Step step = trial_.steps.first;; ++step) {
      look_at(step);
      const bool check_failed = original_.check && original_.check->result().failures > 0;
      if (trial_.stop_at_failed_check && check_failed) report_.steps.last = step;
      if (step == report_.steps.last) return;

      if (patched_.replay) advance(patched_);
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
      end_comparison();
      runner.replay.reset();
    }
  }

  void advance_original() {
    const bool finished_live = original_.replay->next_record().messages.has_value();
    advance(original_);
    Stop* const stop = original_.stop ? &*original_.stop : nullptr;
    if (stop == nullptr || stop->kind == Stop::Kind::kDiverged || !finished_live) return;
    if (stop->kind == Stop::Kind::kHung) {
      fail(Cause::kUnavailable, "the game {}; allow it longer with --step-timeout", stop->how);
    }
    *stop = {Stop::Kind::kDiverged, stop->step, stop->how + ", which the live room finished"};
  }

  void look_at(Step step) {
    if (original_.replay) {
      note_hash(step);
      original_.look();
    }
    if (!patched_.replay) return;
    patched_.look();
    // The world that is handed over is the original's work, so passing on it is no credit.
    const bool handed_over = step == trial_.steps.first && step != Step(0);
    if (patched_.check && handed_over) patched_.check->forget_passes();
    if (report_.first_difference) return;
    if (comparison_) {
      compare(step);
    } else {
      report_.first_difference = {step, {{"the step", original_.stop->how, "finished it"}}};
    }
  }

  void note_hash(Step step) {
    if (trial_.list_hashes) report_.hashes.push_back(StateHash{original_.replay->answer().hash()});
    if (original_.replay->record().hash) return;
    if (!original_.replay->record().messages) report_.outlived_live_room = true;
    report_.unverified.add({step, step});
  }

  void compare(Step step) {
    types::Differences found = comparison_->compare();
    if (found.values.empty() && found.undescribed.empty() && !found.heaps_are_apart) return;
    note_parting(step);
    if (!found.undescribed.empty())
      report_.first_undescribed_difference = {step, found.undescribed};
    if (found.values.empty()) return;

    report_.first_difference = {step, std::move(found.values), found.more_values};
    end_comparison();
    if (!trial_.finish_original) original_.replay.reset();
    if (!relies_on_every_step()) run_control(step);  // Now, while the patched build plays on.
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
    const bool moved = std::ranges::count(report_.hand_over_notes, types::kUnseenPointers) > 0;
    if (control_ || !comparison_ || !moved) return;
    control_.emplace(*original_.replay, std::max(trial_.steps.first, step - 1),
                     patched_.replay->program(), pointing_pages_, trial_.player);
  }

  bool relies_on_every_step() const { return trial_.check || trial_.shown; }

  // Nothing if the report does not put anything down to the patch.
  std::optional<Step> last_step_relied_on() const {
    if (report_.verdict() == Verdict::kCrashed) return patched_.stop->step;
    if (report_.verdict() != Verdict::kDiffers) return std::nullopt;
    return relies_on_every_step() || original_.stop ? report_.steps.last
                                                    : report_.first_difference->step;
  }

  void run_control(Step last) {
    if (!control_ || report_.verdict() == Verdict::kInconclusive) return;
    laps_.end("play");
    control_->vouch_for(report_, last);
    note_doubts();
    laps_.end("control");
  }

  void note_doubts() {
    if (const auto doubts = refusal_for(report_.hand_over_notes))
      report_.doubt = {*doubts, "Use --from 0."};
  }

  Recording& recording_;
  const Trial& trial_;
  Laps& laps_;
  const Way way_;
  bool took_short_cut_ = false;
  Report report_;
  Runner original_;
  Runner patched_;
  std::optional<SideBySide> comparison_;
  std::vector<uint32_t> pointing_pages_;
  std::optional<ControlRun> control_;
};

// A patch takes the world over after the first step, so of a lone step it would play nothing.
Trial from_the_step_before(Recording& recording, Trial trial) {
  const Step step = trial.steps.last;
  trial.steps = recording.runnable_end_of({step - 1, step});
  if (trial.steps.first != step) return trial;
  fail(Cause::kRefused, "a patch cannot play step {}: the step before it is not kept", step);
}

// A game that keeps state outside its world, or hands the world to the system, can diverge only
// because of a short cut. So the plain way has the last word.
Report run_steps(Recording& recording, const Trial& trial, Laps& laps) {
  if (!trial.hash_from_scratch) {
    try {
      TrialRun quick(recording, trial, laps, Way::kQuick);
      Report report = quick.run();
      if (report.verdict() != Verdict::kDiverged || !quick.took_short_cut()) return report;
    } catch (const Pager::Failed&) {
      laps.end("restore");
    }
  }
  return TrialRun(recording, trial, laps, Way::kPlain).run();
}

}  // namespace

Report run_trial(Recording& recording, const Trial& trial) {
  if (trial.patched && trial.steps.first == trial.steps.last && trial.steps.first != Step(0))
    return run_trial(recording, from_the_step_before(recording, trial));
  Laps laps = trial.laps.value_or(Laps());
  laps.end("locate");
  Report report = run_steps(recording, trial, laps);
  if (report.verdict() == Verdict::kDiverged) explain_divergence(recording, trial.player, report);
  laps.end("finish");
  report.laps = laps;
  return report;
}

std::string vouch_for_patch(Recording& recording, Trial trial) {
  if (!trial.patched || trial.steps.first == Step(0) || trial.steps.count() == 1) return {};
  trial.shown = true;
  trial.finish_original = false;
  trial.player.show_output = false;
  const Report report = run_trial(recording, trial);
  if (const auto refusal = refusal_for(report.hand_over_notes))
    fail(Cause::kRefused, "{}", *refusal);
  return caveat_lines(report);
}

}  // namespace tickrec::rerun
