#pragma once

#include "rerun/replay/replay.hpp"

namespace tickrec::rerun {

// Those that a patch may call though no room records them: what TICKREC_ALLOW_IMPORTS names, here
// or in the room.
std::shared_ptr<const Imports> imports_allowed_in(const format::SessionInfo& session);

}  // namespace tickrec::rerun
