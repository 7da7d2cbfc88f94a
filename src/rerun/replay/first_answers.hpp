// What a restored engine that owns its memory asks again: see format/first_answers.hpp.
#pragma once

#include "rerun/replay/replay.hpp"

namespace tickrec::rerun {

// The history of answers up to `last`, or to the end of a mark's window that reaches further. Null
// if it is empty, or `first_played` is not a step of such an engine.
std::shared_ptr<const Bytes> find_first_answers(Recording& recording,
                                                const StepRecord& first_played, Step last);
// What the recorded build may have of that, by game::Asker.
std::map<uint64_t, Bytes> answers_to_offer(BytesView history, Step restored);

// These two play the snapshot to `last`, to see what it asks again.
// Sets its `own_answers`, so that a patch's statics get what the same statics got here.
void note_what_statics_ask(Snapshot& snapshot, const format::SessionInfo& session, Step last,
                           const PlayerOptions& player);
// Puts the answers into those steps of its log. Only the same build may then play that.
void log_what_is_asked_again(Snapshot& snapshot, const format::SessionInfo& session, Step last,
                             const PlayerOptions& player);

}  // namespace tickrec::rerun
