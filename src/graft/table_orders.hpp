#pragma once

#include "graft/changes.hpp"
#include "graft/findings.hpp"

namespace tickrec::graft {

// The world's maps and sets are laid out by the code that compares or hashes their keys, so that
// must be unchanged.
void check_table_orders(const Placement& placement, const Changes& changes, Findings& findings);

}  // namespace tickrec::graft
