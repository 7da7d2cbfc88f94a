#pragma once

#include "rerun/replay/replay.hpp"
#include "rerun/trial/patch_run.hpp"

namespace tickrec::rerun {

// Every step of a re-run that has ended, to be looked at in any order with no game running. It
// keeps one world, and what each step changed as an XOR, which takes that world either way.
class Timeline {
 public:
  static constexpr uint64_t kMostBytes = 512 << 20;

  // Plays all of `trial`'s steps, with its patched build if it has one. Throws as a Replay does,
  // and kInvalid if they take more than kMostBytes.
  // The patch takes over at `patch_start`. Any steps before that are left out, if some come after.
  Timeline(Recording& recording, Trial trial, Step patch_start);

  bool is_patched() const { return is_patched_; }
  // What became of the game's `draw`, if it ended the first try. Later steps then have no shapes.
  const std::optional<std::string>& drawing_stop() const { return drawing_stop_; }
  // They end early if the game stopped.
  StepRange steps() const { return {first_, first_ + (moments_.size() - 1)}; }
  const std::optional<Stop>& stop() const { return stop_; }
  // The step in which it crashed or hung, or could not follow a live room that died. Or null.
  const StepRecord* unfinished() const { return unfinished_ ? &*unfinished_ : nullptr; }

  // These throw kInvalid for a step that is not among steps().
  const StepRecord& record(Step step) const { return moment(step).record; }
  // With its messages and shapes.
  Answer answer(Step step) const;
  bool was_played(Step step) const { return step > first_ || first_was_played_; }
  // Valid until the next call.
  types::WorldView world(Step step);

 private:
  struct Moment {
    StepRecord record;
    Bytes answer;  // Both are compressed.
    Bytes change;
    std::vector<uint32_t> pages;
    types::SideMemory side_memory;
  };
  void play(Recording& recording, const Trial& trial, const PatchRun* patch,
            std::optional<StepRange> drawn);
  void add_steps(Replay& replay, const Progress& progress);
  void add(Replay& replay);
  const Moment& moment(Step step) const;
  void toggle(const Moment& moment);

  Step first_;
  bool is_patched_;
  bool first_was_played_ = false;
  std::vector<Moment> moments_;
  uint64_t bytes_ = 0;
  std::optional<Stop> stop_;
  std::optional<std::string> drawing_stop_;
  std::optional<StepRecord> unfinished_;
  std::optional<types::Program> program_;
  Bytes world_;
  Step shown_;
};

}  // namespace tickrec::rerun
