#pragma once

#include "rerun/replay/replay.hpp"

namespace tickrec::rerun {

// Those that a patch may call in the steps of `original`, even if no room records them: what
// TICKREC_ALLOW_IMPORTS names, here or in the room. So may it what the original calls in set-up or
// in those steps. They are played to find that out if the room met an obstacle, or is too old to
// say what it allowed.
std::shared_ptr<const Imports> imports_allowed_by(const Replay& original, const elf::File& patched);

// Those of `allowed` that are so only because the original calls them, though its room did not
// allow that. None if the room is too old to say.
Imports borrowed_among(const Imports& allowed, const format::SessionInfo& session);

}  // namespace tickrec::rerun
