#pragma once

#include "game/instrument/instructions.hpp"

namespace tickrec::marks {

// Whether the instruction at `index` is an atomic one of an OpenMP region that must wait for its
// job's turn. GCC ends a reduction with one, and calls nothing first. A sum of floats would then
// depend on the threads' speeds.
//
// One that only adds, or sets bits, and that lies in a loop, is left alone: its order cannot
// matter, and waiting would leave the rest of the loop to one thread at a time.
bool needs_turn(const elf::File& library, const Code& code, size_t index);

}  // namespace tickrec::marks
