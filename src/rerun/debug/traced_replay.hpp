#pragma once

#include <atomic>
#include <thread>

#include "rerun/debug/tracee.hpp"
#include "rerun/replay/replay.hpp"

namespace tickrec::rerun {

// The failure() of a game in which a breakpoint has ended a thread that is not traced.
constexpr std::string_view kFailureOfOtherThread =
    "an outside job or an engine's own thread runs that code, and tickrec cannot stop those; use "
    "`tickrec debug --attach`";

// A replay that moves forwards from trap to trap, within its steps.
class TracedReplay {
 public:
  struct Outcome {
    Traps hit;
    bool begins_step = false;
    bool has_ended = false;  // It can run no further. With none of the three, it was paused.
  };

  // At the first instruction of the next step of `replay`, which is debuggable and waits before it.
  TracedReplay(std::unique_ptr<Replay> replay, const types::Program& program);
  ~TracedReplay();

  // To the first of `traps`, or to the start of the next step.
  Outcome run(const Traps& traps);
  Step step() const { return step_; }
  pid_t pid() const { return replay_->player().pid(); }
  Tracee& process() { return tracee_; }

  // These two are for one that has ended. The text is empty if all its steps were played.
  const std::string& failure() const { return failure_; }
  bool is_gone() const { return is_gone_; }

 private:
  void feed_steps();

  const std::unique_ptr<Replay> replay_;
  Tracee tracee_;
  const Trap step_entry_;
  Step step_;
  bool is_gone_ = false;
  bool has_raised_sigtrap_ = false;  // The traced thread, by itself.
  std::string failure_;
  std::atomic<bool> is_fed_ = false;
  std::jthread feeder_;
};

}  // namespace tickrec::rerun
