#pragma once

#include "rerun/remote/trial_request.pb.h"
#include "rerun/trial/report.hpp"

namespace tickrec::rerun {

// Of a report that lists its hashes, and has no patch and no check. Nothing if it diverged.
std::optional<PlayedPiece> as_piece(const Report& report);

// Adds the piece that was played for `steps` to `whole`, which has those before it. Returns false
// unless it played every step, and began with the hash that the one before ended with (rule 33).
bool join_piece(Report& whole, StepRange steps, const PlayedPiece& piece);

}  // namespace tickrec::rerun
