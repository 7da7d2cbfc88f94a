#pragma once

#include "load/run.hpp"

// What the observer asks the gateways while the load runs, as people and their tools would.
namespace tickrec::load {

// Times searches, notes what each gateway lists, and counts how fast a backlog of marks is
// verified. It never ends.
os::Task<> watch_gateways(Run& run);

// Samples `ledger_ready_s`, the time from now until the ledger confirms an answer.
os::Task<> time_ledgers_start(Run& run);

}  // namespace tickrec::load
