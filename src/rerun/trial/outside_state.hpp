// A snapshot has only the world. So a patch's play may go on in another process only if the first
// has kept nothing else that a later step could read. journal/bugs/outside-counter-identical.md
#pragma once

#include "rerun/trial/patch_method.hpp"

namespace tickrec::rerun {

class OutsideState {
 public:
  // `playing` is the patch's own library, or its graft.
  OutsideState(const types::Program& patch, const PlayerOptions& patch_player,
               const types::Program& playing);

  // The patch's, for a process whose answers is_kept_after() can judge. It is silent.
  const PlayerOptions& player() const { return player_; }
  // Whether the build has ways to keep it that no answer shows.
  bool may_be_unseen() const { return may_be_unseen_; }
  bool is_kept_after(const Answer& step) const {
    return may_be_unseen_ || step.has_other_outside_globals();
  }

 private:
  PlayerOptions player_;
  bool may_be_unseen_ = false;
};

}  // namespace tickrec::rerun
