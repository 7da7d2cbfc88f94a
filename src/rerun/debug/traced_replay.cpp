#include "rerun/debug/traced_replay.hpp"

#include <csignal>

#include "base/process.hpp"
#include "tickrec/game.h"

namespace tickrec::rerun {
namespace {

// Where the game's definition has the address of its step function.
uint64_t step_pointer_of(const types::Program& program) {
  const elf::Symbol* const definition = program.file().symbol_named("tickrec_game_definition");
  if (definition == nullptr) fail(Cause::kInvalid, "the build does not define a game");
  return definition->address + offsetof(tickrec_game, step);
}

}  // namespace

TracedReplay::TracedReplay(std::unique_ptr<Replay> replay, const types::Program& program)
    : replay_(std::move(replay)),
      tracee_(pid()),
      step_entry_{Trap::Kind::kBreakpoint, tracee_.read_word(step_pointer_of(program))},
      step_(replay_->step()),
      feeder_([this] { feed_steps(); }) {
  for (const Step step = step_ + 1; step_ < step;) {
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
    if (is_gone_ && !has_raised_sigtrap_ &&
        failure_.find(ProcessEnd{.signal = SIGTRAP}.describe()) != failure_.npos)
      failure_ = kFailureOfOtherThread;
    return {.has_ended = true};
  }
  has_raised_sigtrap_ = has_raised_sigtrap_ || tracee_.fault() == SIGTRAP;
  const bool begins_step = hit.contains(step_entry_);
  if (begins_step) ++step_;
  if (!traps.contains(step_entry_)) hit.erase(step_entry_);
  return {std::move(hit), begins_step};
}

}  // namespace tickrec::rerun
