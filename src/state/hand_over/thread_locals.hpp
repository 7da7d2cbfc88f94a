#pragma once

#include "state/compare/build_pair.hpp"

namespace tickrec::types {

// Refuses the hand-over if the patch adds, moves or resizes a thread_local variable, or starts one
// with another value. The sets in the world count as constructed, so a new one would never be.
void check_thread_locals(const BuildPair& builds);

}  // namespace tickrec::types
