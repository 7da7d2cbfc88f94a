#pragma once

#include "rerun/replay/replay.hpp"

namespace tickrec::rerun {

// Starts replays at any step, in any order. It plays the steps once, as far as it is asked, and
// keeps snapshots on the way. A Replay knows nothing of it.
class Seeker {
 public:
  struct Options {
    PlayerOptions player;  // A patch's steps are not held against the live room's.
    // False for a game with state outside its world, which a snapshot would lose or move.
    bool takes_snapshots = true;
  };

  // `start` is no later than `steps`, and has a program. `session` must outlive this.
  Seeker(const format::SessionInfo& session, Snapshot start, StepRange steps, Options options);

  StepRange steps() const { return steps_; }
  os::Duration step_timeout() const { return options_.player.step_timeout; }
  const Snapshot& start() const { return snapshots_.front(); }
  // A debuggable replay that waits at `step`, and then plays a step only when asked to advance.
  // Throws as a Replay does.
  std::unique_ptr<Replay> replay_at(Step step);

 private:
  void scout_to(Step step);
  void keep(Snapshot snapshot);

  const format::SessionInfo& session_;
  const StepRange steps_;
  const Options options_;
  std::vector<Snapshot> snapshots_;  // In order.
  std::unique_ptr<Replay> scout_;
  os::Duration spacing_;  // Of snapshots, in time to play.
  os::Duration played_since_snapshot_{};
};

}  // namespace tickrec::rerun
