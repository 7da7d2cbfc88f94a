#pragma once

#include "game/instrument/instructions.hpp"

namespace tickrec::marks {

// Whether the instruction at `index` is the backward jump of a loop such as `while (!ready) {}`,
// which calls nothing and which only another thread can end. A server's threads take turns, so such
// a loop must give way.
bool closes_spin_loop(const Code& code, size_t index);

}  // namespace tickrec::marks
