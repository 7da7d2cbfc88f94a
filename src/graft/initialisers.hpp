#pragma once

#include "graft/changes.hpp"
#include "graft/findings.hpp"

namespace tickrec::graft {

// Code that runs only once must be unchanged if it has run: the initialiser of a static or a
// thread_local, or what a game does under a flag of its own that nothing clears.
void check_initialisers(const Placement& placement, const Changes& changes, Findings& findings);

}  // namespace tickrec::graft
