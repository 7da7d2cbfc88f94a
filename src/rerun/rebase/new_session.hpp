#pragma once

#include "protocol/edit_keys.hpp"
#include "rerun/replay/replay.hpp"

namespace tickrec::rerun {

// What a new mark has of its own. The rest is as in the recording that it comes from.
struct NewMark {
  SessionId session;
  MarkId mark;
  Bytes hold;
  std::string note;
  protocol::EditValues edits;
};

// Plays the recording's inputs from `start` to `last`, and writes that to `file` as the export of a
// mark in a new session. The build may stop in the last step, as a room does that dies. Throws
// Stopped if it does so earlier, and Unrecorded. If `start` is what the build makes of a room of
// its own, `opening` may be that room before step 0. The session then has the steps from there too,
// or it throws kRefused if those are too large.
void record_new_session(Recording& recording, const Snapshot& start, const Snapshot* opening,
                        Step last, const PlayerOptions& player, const NewMark& identity, int file);

}  // namespace tickrec::rerun
