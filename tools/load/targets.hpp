#pragma once

#include <string>
#include <vector>

#include "load/tally.hpp"

// A report, held against what tickrec promises and aims for.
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
  // How many steps over 2 ms a run with recording off had: the machine's own stalls.
  double control_steps_over_2ms = 0;
};

std::vector<Gate> judge_gates(const Json& report, const TickRule& tick);
bool all_held(const std::vector<Gate>& gates);
// One screen: the gates, then each figure beside its target.
std::string summary(const Json& report, const std::vector<Gate>& gates);

}  // namespace tickrec::load
