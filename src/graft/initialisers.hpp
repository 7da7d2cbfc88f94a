#pragma once

#include "graft/changes.hpp"

namespace tickrec::graft {

// Whether the patch may change the code that runs under this guard of the recorded build, or
// anything that the code calls or reads. It goes by all guards of the functions that have this one.
bool may_change_initialiser(const Placement& placement, const Changes& changes,
                            const elf::Symbol& guard);

}  // namespace tickrec::graft
