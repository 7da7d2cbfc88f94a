#pragma once

#include "rerun/replay.hpp"

namespace tickrec::rerun {

// Those that a patch may call in the steps of `original`, even if no room records them: what
// TICKREC_ALLOW_IMPORTS names, here or in the room. An older room does not say. It is taken to have
// allowed what its build calls in set-up or in those steps, which are played to find out.
std::shared_ptr<const Imports> imports_allowed_by(const Replay& original, const elf::File& patched);

}  // namespace tickrec::rerun
