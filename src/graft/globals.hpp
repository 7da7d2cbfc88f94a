#pragma once

#include "graft/changes.hpp"
#include "graft/findings.hpp"

namespace tickrec::graft {

// Both builds must have the same globals and thread_local variables, with the same first values.
void check_globals(const Placement& placement, const Changes& changes, bool afresh,
                   Findings& findings);

}  // namespace tickrec::graft
