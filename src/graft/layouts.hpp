#pragma once

#include "graft/findings.hpp"
#include "graft/placement.hpp"

namespace tickrec::graft {

// The patch must read the world's bytes as the recorded build wrote them. So each type must have
// the same shape in both, and each enumerator the same number.
void check_layouts(const Placement& placement, Findings& findings);

}  // namespace tickrec::graft
