#pragma once

#include "game/elf/file.hpp"

namespace tickrec::game {

// Whether some function may look a thread_local variable up on one side of an OutsideWorld scope's
// edge and use that address on the other. The runtime then gives both sides one address
// (src/game/runtime/thread_locals.cpp).
bool may_carry_thread_locals_across_scopes(const elf::File& library);

}  // namespace tickrec::game
