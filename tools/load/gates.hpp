#pragma once

#include <string>
#include <vector>

#include "load/tally.hpp"

// A report, held against what tickrec promises.
namespace tickrec::load {

struct Gate {
  std::string name;
  bool held = true;
  bool enforced = true;
  std::string evidence;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Gate, name, held, enforced, evidence)
};

struct TickRule {
  bool enforced = true;
  bool answered_is_enforced = true;
  std::vector<int64_t> earlier_excess;  // The excess_slow_steps() of runs that are pooled.
};

// For each machine-minute that had any: its rooms' slow steps, less their controls'.
std::vector<int64_t> excess_slow_steps(const Json& report);

std::vector<Gate> judge_gates(const Json& report, const TickRule& tick);
bool all_held(const std::vector<Gate>& gates);

}  // namespace tickrec::load
