#pragma once

#include "game/elf/file.hpp"

namespace tickrec::game {

// Makes each call from a loaded game to glibc mark what it is about to write. Every such call
// passes a gate (src/game/runtime/gates.S), so this runs on the imports' stack and leaves no trace.
void mark_imports(const elf::File& library);

}  // namespace tickrec::game
