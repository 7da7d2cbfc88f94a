#pragma once

#include "graft/passages.hpp"

namespace tickrec::graft {

// Whether they do the same with the same values. They may keep those in other registers, lie
// elsewhere on the stack, and order the instructions of a block in another way.
bool are_same(const Placement& placement, const Passage& recorded, const Passage& patched);

}  // namespace tickrec::graft
