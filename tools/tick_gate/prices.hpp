#pragma once

#include "common/step_cost.hpp"

namespace tickrec::tick_gate {

// What each thing that a step counts usually takes on this machine, in microseconds.
struct Prices {
  // The median of each, with memory that is not in the processor's own caches. It takes 0.1 s.
  static Prices measure();

  double of(const games::StepCost& step) const {
    return step.faults * fault_us + step.system_calls * system_call_us + step.bytes * byte_us;
  }

  double fault_us = 0;
  double system_call_us = 0;
  double byte_us = 0;
};

}  // namespace tickrec::tick_gate
