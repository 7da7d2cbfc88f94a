#include "rerun/trial/timeline.hpp"

#include "base/limits.hpp"
#include "base/text.hpp"
#include "format/compression.hpp"

namespace tickrec::rerun {
namespace {

using capture::kPageBytes;

void xor_page(char* __restrict into, const char* __restrict other) {
  for (size_t at = 0; at < kPageBytes; ++at) into[at] ^= other[at];
}

}  // namespace

// No live room draws, so `draw` may fail where the steps do not. Only a try without it can tell.
Timeline::Timeline(Recording& recording, Trial trial, Step patch_start) {
  std::optional<PatchRun> patch;
  if (trial.patched) {
    Trial whole = trial;
    whole.steps = {patch_start, std::max(patch_start, trial.steps.last)};
    patch = despite_interruptions([&] { return start_to_show(recording, whole); });
    if (const auto& doubt = patch->report.doubt)
      fail(Cause::kRefused, "{} {}", doubt->reason, doubt->advice);
    if (const Step start = patch->report.steps.first; start <= trial.steps.last) {
      trial.steps.first = std::max(trial.steps.first, start);
    } else {
      patch.reset();
    }
  }
  first_ = trial.steps.first;
  is_patched_ = patch.has_value();
  const auto play_drawing = [&](std::optional<StepRange> drawn) {
    despite_interruptions([&] { play(recording, trial, patch ? &*patch : nullptr, drawn); });
  };
  std::string problem;
  std::optional<StepRange> drawn;
  try {
    play_drawing(trial.steps);
    if (!stop_ || (!is_patched_ && unfinished_ && !unfinished_->messages)) return;
    problem = Stopped(*stop_).what();
    // What it does to the world shows in the next step.
    const Step culprit = stop_->kind == Stop::Kind::kDiverged ? stop_->step - 1 : stop_->step;
    if (culprit > first_) drawn = {first_, culprit - 1};
  } catch (const Error& error) {
    if (error.cause() == Cause::kUnavailable || bytes_ > kMostBytes) throw;
    problem = error.what();
  }
  const size_t reached = moments_.size();
  play_drawing(drawn);
  if (moments_.size() <= reached) return;
  drawing_stop_ =
      fmt::format("the game's `draw` fails, so there are no shapes from step {} on. With it, {}",
                  drawn ? drawn->last + 1 : first_, problem);
}

void Timeline::play(Recording& recording, const Trial& trial, const PatchRun* patch,
                    std::optional<StepRange> drawn) {
  moments_.clear();
  bytes_ = 0;
  stop_.reset();
  unfinished_.reset();
  add_steps(*replay_to_show(recording, trial, patch, {.drawn = drawn, .play_first_step = true}),
            trial.progress);
}

void Timeline::add_steps(Replay& replay, const Progress& progress) {
  program_.emplace(replay.library());
  world_ = replay.world().world();
  first_was_played_ = replay.was_played();
  add(replay);
  try {
    while (!replay.at_end()) {
      replay.advance();
      add(replay);
      if (progress) progress(replay.step(), replay.steps());
    }
  } catch (const Stopped& stopped) {
    stop_ = stopped.stop();
    if (stop_->kind != Stop::Kind::kDiverged) unfinished_ = replay.next_record();
  } catch (const PastLiveRoomsDeath&) {
    unfinished_ = replay.next_record();
  } catch (const Unrecorded& unrecorded) {
    if (!is_patched_) throw;
    stop_ = {Stop::Kind::kCrashed, replay.step() + 1, unrecorded.what_it_does()};
    unfinished_ = replay.next_record();
  }
}

void Timeline::add(Replay& replay) {
  const Answer& answer = replay.answer();
  world_.resize(replay.world().world().size());
  Bytes change;
  for (const uint64_t page : answer.pages()) {
    const BytesView now = replay.world().world().substr(page * kPageBytes, kPageBytes);
    char* const before = &world_[page * kPageBytes];
    change.append(now);
    xor_page(&change[change.size() - kPageBytes], before);
    std::ranges::copy(now, before);
  }
  shown_ = replay.step();
  const Moment& added = moments_.emplace_back(Moment{replay.record(),
                                                     format::compress(answer.SerializeAsString()),
                                                     format::compress(change),
                                                     {answer.pages().begin(), answer.pages().end()},
                                                     replay.side_memory()});
  for (const auto& [address, bytes] : added.side_memory) bytes_ += bytes.size();
  bytes_ += sizeof added + added.record.actions.capacity() + added.record.readings.capacity() +
            added.answer.capacity() + added.change.capacity() +
            added.pages.size() * sizeof(uint32_t);
  if (bytes_ > kMostBytes) {
    fail(Cause::kInvalid, "{} already take over {} to keep; ask for fewer", steps(),
         format_size(kMostBytes));
  }
}

const Timeline::Moment& Timeline::moment(Step step) const {
  if (!steps().contains(step)) fail(Cause::kInvalid, "step {} is outside {}", step, steps());
  return moments_[step - first_];
}

Answer Timeline::answer(Step step) const {
  return format::parse<Answer>(format::decompress(moment(step).answer, limits::kMessageBytes),
                               "a step");
}

void Timeline::toggle(const Moment& moment) {
  Bytes change(moment.pages.size() * kPageBytes, '\0');
  format::decompress_into(moment.change, change);
  for (size_t i = 0; i < moment.pages.size(); ++i) {
    xor_page(&world_[moment.pages[i] * kPageBytes], &change[i * kPageBytes]);
  }
}

types::WorldView Timeline::world(Step step) {
  moment(step);
  while (shown_ < step) toggle(moment(++shown_));
  for (; shown_ > step; shown_ = shown_ - 1) toggle(moment(shown_));
  const types::WorldView largest(*program_, world_);
  return types::WorldView(*program_, largest.world().substr(0, largest.header().world_bytes()))
      .with(moment(step).side_memory);
}

}  // namespace tickrec::rerun
