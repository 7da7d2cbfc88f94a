#pragma once

#include <cmath>
#include <cstdint>

namespace games {

// What one step cost the tick thread. Times are in microseconds.
struct StepCost {
  // These three leave out the game's arithmetic, if it has an ArithmeticHook.
  double cpu_us = 0;
  double wall_us = 0;
  double blocked_us = 0;  // All its time off the processor, if it gave that up even once.

  double work_us = 0;   // The processor time of that arithmetic.
  double slept_us = 0;  // The part of `blocked_us` in which it was not waiting for a processor.
  double early_us = 0;  // The part of `cpu_us` that came before that arithmetic.
  double preemptions = 0;
  double faults = 0;
  double system_calls = 0;
  double bytes = 0;  // Hashed, compared or copied by the SDK.

  double all_cpu_us() const { return cpu_us + work_us; }

  // Calls `visit(name, member)` for each.
  template <typename Visit>
  static void for_each_member(const Visit& visit) {
    visit("cpu_us", &StepCost::cpu_us);
    visit("wall_us", &StepCost::wall_us);
    visit("blocked_us", &StepCost::blocked_us);
    visit("work_us", &StepCost::work_us);
    visit("slept_us", &StepCost::slept_us);
    visit("early_us", &StepCost::early_us);
    visit("preemptions", &StepCost::preemptions);
    visit("faults", &StepCost::faults);
    visit("system_calls", &StepCost::system_calls);
    visit("bytes", &StepCost::bytes);
  }

  // As members of a JSON object.
  template <typename Json>
  void write_to(Json& line) const {
    for_each_member(
        [&](const char* name, auto member) { line[name] = std::lround(this->*member); });
  }
  template <typename Json>
  static StepCost read_from(const Json& line) {
    StepCost cost;
    for_each_member([&](const char* name, auto member) { cost.*member = line.value(name, 0.0); });
    return cost;
  }
};

}  // namespace games
