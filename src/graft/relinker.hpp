#pragma once

#include "graft/placement.hpp"

namespace tickrec::graft {

// The grafted build's library. All the code in it is the patch's, and traps fill the rest of the
// recorded build's. Throws kRefused if a piece cannot reach another.
Bytes relink(const Placement& placement);

}  // namespace tickrec::graft
