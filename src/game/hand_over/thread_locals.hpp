#pragma once

#include "game/compare/build_pair.hpp"

namespace tickrec::types {

// A world's thread_local variables are blocks of no known type, which are handed over as they are.
// Refuses the hand-over if the patch would read them otherwise, or start them with other values.
void check_thread_locals(const BuildPair& builds);

}  // namespace tickrec::types
