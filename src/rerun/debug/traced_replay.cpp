#include "rerun/debug/traced_replay.hpp"

namespace tickrec::rerun {

TracedReplay::TracedReplay(Seeker& seeker, Step step, uint64_t step_pointer)
    : replay_(seeker.replay_at(step - 1)),
      tracee_(pid()),
      step_entry_{Trap::Kind::kBreakpoint, tracee_.read_word(step_pointer)},
      step_(step - 1),
      feeder_([this] { feed_steps(); }) {
  while (step_ < step) {
    if (run({}).has_ended) fail(Cause::kSystem, "step {} did not begin: {}", step, failure_);
  }
}

TracedReplay::~TracedReplay() { replay_->player().kill(); }

void TracedReplay::feed_steps() {
  try {
    for (replay_->go_on(); !replay_->at_end();) replay_->advance();
  } catch (const Stopped& stopped) {
    failure_ = "the game " + stopped.stop().how;
  } catch (const std::exception& error) {
    failure_ = error.what();
  }
  is_fed_ = true;
  Tracee::pause(pid());
}

TracedReplay::Outcome TracedReplay::run(const Traps& traps) {
  if (!feeder_.joinable()) return {.has_ended = true};
  Traps all = traps;
  all.insert(step_entry_);
  auto [halt, hit] = tracee_.run(all);
  is_gone_ = halt == Tracee::Halt::kGone;
  if (is_gone_ || (halt == Tracee::Halt::kPaused && is_fed_)) {
    feeder_.join();
    return {.has_ended = true};
  }
  const bool begins_step = hit.contains(step_entry_);
  if (begins_step) ++step_;
  if (!traps.contains(step_entry_)) hit.erase(step_entry_);
  return {std::move(hit), begins_step};
}

}  // namespace tickrec::rerun
