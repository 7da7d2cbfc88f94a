#pragma once

#include "graft/findings.hpp"
#include "graft/placement.hpp"

namespace tickrec::graft {

// Statics that only their order tells apart, such as those of a macro that one function uses twice,
// must each keep their place.
void check_numbered_statics(const Placement& placement, Findings& findings);

}  // namespace tickrec::graft
