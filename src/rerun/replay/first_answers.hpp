// What a restored engine that owns its memory asks again: see format/first_answers.hpp.
#pragma once

#include "rerun/replay/replay.hpp"

namespace tickrec::rerun {

// All that the room had by `last`, or by the end of a mark's window that reaches further. Null if
// it had none, or `first_played` is not a step of such an engine.
std::shared_ptr<const Bytes> find_first_answers(Recording& recording,
                                                const StepRecord& first_played, Step last);

// These two play the snapshot to `last`, to see what it asks again.
// Sets its `own_answers`, so that a patch's statics get what the same statics got here.
void note_what_statics_ask(Snapshot& snapshot, const format::SessionInfo& session, Step last,
                           const PlayerOptions& player);
// Puts the answers into those steps of its log. Only the same build may then play that.
void log_what_is_asked_again(Snapshot& snapshot, const format::SessionInfo& session, Step last,
                             const PlayerOptions& player);

}  // namespace tickrec::rerun
