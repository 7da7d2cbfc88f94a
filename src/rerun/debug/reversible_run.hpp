#pragma once

#include <variant>

#include "rerun/debug/traced_replay.hpp"
#include "rerun/replay/seeker.hpp"

namespace tickrec::rerun {

// A game that runs both ways, to traps. It goes back by playing again: a step always runs the same
// instructions, so a moment is named by its step and the traps that led there. See
// journal/going-backwards.md. Only the thread that made it may use it, except as stated.
class ReversibleRun {
 public:
  // One debug register is kept for finding a moment again.
  static constexpr size_t kMostAccessWatches = kDebugRegisters - 1;

  struct Arrival {
    enum class Kind : uint8_t { kTrap, kInterrupted, kStart, kEnd };
    Kind kind;
    Traps hit;
  };

  // At the start of `step`. It can run all but the first of the seeker's steps.
  ReversibleRun(Seeker& seeker, Step step);

  Arrival forwards(const Traps& traps);
  // For when nobody can interrupt it: forwards() then ends at a step that hangs.
  void end_at_hangs() { ends_at_hangs_ = true; }
  // A watch stops it before the instruction that sets the watch off.
  Arrival backwards(const Traps& traps);
  // To its start. Throws kInvalid unless it is among steps().
  void go_to(Step step);

  // Any thread may call these three. The first ends a run once its step is over.
  void set_interrupted(bool is_interrupted) { is_interrupted_ = is_interrupted; }
  bool is_interrupted() const { return is_interrupted_; }
  // For a step that hangs. Undoing an instruction from there goes to the stop before.
  void interrupt_at_once() const { Tracee::pause(pid_); }

  StepRange steps() const { return {seeker_.steps().first + 1, seeker_.steps().last}; }
  Step step() const { return now_.step; }
  bool is_at_start() const { return place_ == Place::kExact && now_.moves.empty(); }  // Of a step.
  bool has_ended() const { return place_ == Place::kAfterStep; }
  // Why the last kEnd came before the end of steps(), or empty.
  const std::string& failure() const { return failure_; }
  const types::Program& program() const { return *seeker_.start().program; }
  pid_t pid() const { return pid_; }
  const Tracee& process() const { return replay_->process(); }
  // Going back to before either of these undoes it.
  bool write(uint64_t address, BytesView bytes);
  void set_registers(const Registers& registers);

 private:
  struct RunTo {
    Trap trap;
    uint64_t times = 1;
  };
  struct Write {
    uint64_t address;
    Bytes bytes;
  };
  struct Moment {
    Step step;
    std::vector<std::variant<RunTo, Write, std::shared_ptr<const Registers>>> moves;

    void add(const Trap& trap, uint64_t times = 1);
    // Removes the last arrival at a trap, and the edits since. Nothing if there is none.
    std::optional<Trap> take_last();
  };
  struct Hit {
    Moment moment;
    Traps traps;
  };

  void restart(Step step);
  TracedReplay::Outcome run_within_step(const Traps& traps);
  // Each of these plays, and returns the last hit of `sought` on its way.
  std::optional<Hit> play_to(const Moment& moment, const Traps& sought = {});
  std::optional<Hit> play_steps(StepRange steps, const Traps& sought);
  std::optional<Hit> play_to_interruption(const Traps& sought);
  TracedReplay::Outcome run_timed(const Traps& traps, std::optional<os::Duration> most);
  Arrival search_backwards(const Traps& traps);
  Arrival undo_instruction(const Traps& traps);
  std::optional<Moment> instruction_before(Moment moment);
  bool walk_up_to(Moment& from, const Trap& goal, uint64_t most_instructions);

  Seeker& seeker_;
  std::unique_ptr<TracedReplay> replay_;
  Moment now_;
  // Where the process is: at now_, somewhere after it, or after the whole of its step.
  enum class Place : uint8_t { kExact, kLater, kAfterStep } place_ = Place::kExact;
  os::Duration in_step_{}, since_now_{};  // That the game has run since each.
  bool ends_at_hangs_ = false;
  std::string failure_;
  std::atomic<pid_t> pid_ = 0;
  std::atomic<bool> is_interrupted_ = false;
};

}  // namespace tickrec::rerun
