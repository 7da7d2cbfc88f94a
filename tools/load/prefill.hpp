#pragma once

#include "load/judge.hpp"
#include "load/servers.hpp"

// What is in the cluster before time 0. Both use ordinary rooms, and both count a failure of the
// run if they are not done by `deadline`.
namespace tickrec::load {

// Records unmarked history until each of this driver's recorders has written prefill_percent of its
// budget.
os::Task<> prefill_history(Run& run, Servers& servers, os::Time deadline);
// Saves this driver's part of marks.prefill.
os::Task<> prefill_marks(Run& run, Judge& judge, os::Time deadline);

}  // namespace tickrec::load
