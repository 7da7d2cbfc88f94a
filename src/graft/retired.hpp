// The world must not point to anything of the recorded build's that has no sure counterpart.
#pragma once

#include "graft/findings.hpp"
#include "graft/placement.hpp"

namespace tickrec::graft {

void find_retired_symbols(const Placement& placement, Findings& findings);

// The addresses in the recorded build that `world` has: at any alignment, and under any tag. They
// are in order.
std::vector<uint64_t> pointers_to_build(BytesView world);
// For such an address, if it is that of a text or another literal which the patch lacks.
std::optional<Obstacle> retired_literal_at(const Placement& placement, uint64_t address);

}  // namespace tickrec::graft
