#pragma once

#include <cstdio>

#include "simulation/referee.hpp"

namespace tickrec::simulation::fleet {

// In their order.
enum class Phase : uint8_t {
  kStart,    // All servers start together, and then all rooms, in which testers press at once.
  kRest,     // Nobody presses.
  kBacklog,  // Old marks are verified, beside ten presses a second.
  kBurst,    // 500 presses in a second, as one machine in fifty crashes for 30 s.
  kFaults,   // Two holders of a new mark are destroyed, and one machine in twenty is cut off.
  kLeaders,  // The ledger's leader crashes, or is cut off, again and again.
  kOutage,   // Every server crashes, and all come back together.
  kRebuild,  // Most keepers are destroyed, and an operator rebuilds the ledger.
};
std::map<std::string, Phase> phases_by_name();

struct Plan {
  unsigned machines = 1000;
  unsigned rooms = 200;
  unsigned backlog = 10'000;
  unsigned head_start_s = 0;         // Of the seeds and gateways.
  bool has_hooks = false;            // They are added after the start.
  Phase first_phase = Phase::kRest;  // After the start, which is never left out.
  Phase last_phase = Phase::kFaults;
};

// Takes a fleet through the phases, and names each budget that it breaks. It prints a census of
// each phase to `out`.
Verdict run_trial(uint64_t seed, const Plan& plan, std::FILE* out);

}  // namespace tickrec::simulation::fleet
