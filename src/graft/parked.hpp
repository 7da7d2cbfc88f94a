// No thread, fibre or coroutine may be waiting inside a function that the patch changes. Its saved
// registers and variables suit only the old code.
#pragma once

#include "graft/findings.hpp"
#include "graft/placement.hpp"

namespace tickrec::graft {

void find_changed_coroutines(const Placement& placement, Findings& findings);
// Those of <ucontext.h>. Any other kind traps if it is resumed.
bool has_known_fibres(const Build& build);
std::vector<Obstacle> parked_fibres(const Placement& placement, BytesView world);
// Nothing unless the recorded build has code there, and the grafted one a trap.
std::optional<Obstacle> replaced_code_at(const Placement& placement, uint64_t address);

}  // namespace tickrec::graft
