// What a restored engine that owns its memory asks again: see game/io/first_answers.hpp.
#pragma once

#include "rerun/replay/replay.hpp"

namespace tickrec::rerun {

// The latest copy that is logged by `last`, or in a mark's window that reaches further. Null if
// `first_played` says that the room had none, or if no copy is kept.
std::shared_ptr<const Bytes> find_first_answers(Recording& recording,
                                                const StepRecord& first_played, Step last);

// Plays the snapshot to `last`, puts what it asks again into those steps of its log, and leaves it
// no other first answers. Another build then gets an old answer only where this one did.
void log_what_is_asked_again(Snapshot& snapshot, const format::SessionInfo& session, Step last,
                             const PlayerOptions& player);

}  // namespace tickrec::rerun
