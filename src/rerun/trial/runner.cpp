#include "rerun/trial/runner.hpp"

namespace tickrec::rerun {
namespace {

bool ends_unfinished(Recording& recording, StepRange steps) {
  return recording.unfinished_step_after(steps.last - 1) != nullptr;
}

}  // namespace

Runner::Runner(const Trial& trial) : trial(trial) {
  if (trial.check) check.emplace(*trial.check);
}

void Runner::advance() {
  const auto note_busy_threads = [this] {
    busy_threads = {replay->answer().busy_threads().begin(), replay->answer().busy_threads().end()};
  };
  try {
    note_busy_threads();
    replay->advance();
    note_busy_threads();
    exit = replay->exit();
    if (replay->answer().has_asked_for_input()) last_ask_for_input = replay->step();
    if (trial.progress) trial.progress(replay->step(), trial.steps);
  } catch (const Stopped& stopped) {
    stop = stopped.stop();
    replay.reset();
  }
}

void Runner::look() {
  if (check && replay->step() >= trial.first_checked) check->look_at(replay->sight());
}

Side Runner::side() const {
  return {stop, check ? std::optional(check->result()) : std::nullopt, busy_threads,
          last_ask_for_input};
}

bool Runner::has_taken_undecoded_in(Step step) const {
  return replay ? replay->answer().has_taken_undecoded()
                : stop && stop->step == step && stop->has_taken_undecoded;
}

void advance_original(Runner& original, Recording& recording) {
  const bool finished_live = original.replay->next_record().messages.has_value();
  original.advance();
  Stop* const stop = original.stop ? &*original.stop : nullptr;
  if (stop == nullptr || stop->kind == Stop::Kind::kDiverged || !finished_live) return;
  if (stop->kind == Stop::Kind::kHung) {
    const StepRange steps = original.trial.steps;
    // The mark is of this hang, though the live room came out of it in the end.
    if (stop->step == stalled_step(recording, original.trial) ||
        (stop->step == steps.last && ends_unfinished(recording, steps)))
      return;
    fail(Cause::kUnavailable, "the game {}; allow it longer with --step-timeout", stop->how);
  }
  *stop = {Stop::Kind::kDiverged, stop->step, stop->how + ", which the live room finished"};
}

std::optional<Step> stalled_step(Recording& recording, const Trial& trial) {
  const format::MarkInfo* const mark = recording.mark();
  if (mark == nullptr || mark->origin() == format::MarkInfo::CRASH) return std::nullopt;
  // One that was refused at first may have been saved with the step as it ended.
  const bool is_hang = mark->origin() == format::MarkInfo::HANG || mark->was_a_hang();
  const Step marked(mark->step()), last = trial.steps.last;
  // The mark may have been widened. Only the hang's own proof can do without the original there.
  if (is_hang && trial.prove && !trial.check && trial.steps.first < marked && marked < last)
    return marked;
  // To the recorded build it matters only if the step was saved both as it ran and as it ended. The
  // first is a run of its own, and without one a press's re-run saves a round trip here.
  const auto is_last_alone = [&](const format::Piece& piece) {
    return piece.kind() == format::Piece::LOG && Step(piece.steps().first()) == last;
  };
  if (!trial.patched && !is_hang && std::ranges::none_of(recording.known_pieces(), is_last_alone))
    return std::nullopt;
  if (ends_unfinished(recording, trial.steps) || (is_hang && marked == last)) return last;
  return std::nullopt;
}

Report blank_report(const Recording& recording, StepRange steps) {
  Report report{.session = SessionId(recording.session().id()), .steps = steps};
  if (recording.mark() != nullptr) report.mark = MarkId(recording.mark()->id());
  return report;
}

void note_live_step(const StepRecord& live, Report& report) {
  if (live.hash) {
    report.last_matched = live.step;
    return;
  }
  if (!live.messages) report.outlived_live_room = true;
  report.unverified.add({live.step, live.step});
}

}  // namespace tickrec::rerun
