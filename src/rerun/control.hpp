#pragma once

#include "rerun/replay.hpp"
#include "schema/pairing.hpp"

namespace tickrec::rerun {

// Tells a patch's differences from those that its hand-over causes.
//
// A hand-over cannot correct an address that the world keeps as an offset or a hash, or put a table
// of such keys back in order. So the original's own code is moved, and handed the world as the
// patch was. If it then plays differently, the game depends on such an address.
class ControlRun {
 public:
  // `start` is the last step at which the two builds had equal worlds, described or not.
  ControlRun(const Replay& original, Step start, const schema::Program& patched,
             const PlayerOptions& player);

  // Plays as far as `last`, unless it has already. Returns a note for the report if it has a doubt.
  std::optional<std::string> doubt_by(Step last);

 private:
  std::optional<std::string> first_difference(Step last) const;

  const format::SessionInfo& session_;
  const Snapshot start_;
  ReplayOptions options_;
  Step cleared_;
};

}  // namespace tickrec::rerun
