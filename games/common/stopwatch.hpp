#pragma once

#include <ctime>
#include <string>

#include "common/step_cost.hpp"

namespace games {

// Measures this thread from its construction. All but `bytes` comes from the kernel or the linker,
// and not from the SDK's own statistics.
class Stopwatch {
 public:
  // Has the loaded game report its arithmetic to each Stopwatch, if it has an ArithmeticHook.
  static void attach_to(const std::string& game_library);

  Stopwatch();
  StepCost read() const;

 private:
  // The kernel's totals for this thread.
  struct Usage {
    static Usage now();

    long sleeps;
    long preemptions;
    long faults;
  };

  // In this order, so that the clocks time as little of the measuring as they can.
  double queued_us_;
  Usage usage_;
  double wall_us_;
  double cpu_us_;
  uint64_t system_calls_;
  uint64_t bytes_;
};

double now_us(clockid_t clock);

// How many operations of do_arithmetic() this processor does in a millisecond, at its best.
uint64_t operations_per_ms();
// Does as much arithmetic as takes that long at best. A stall therefore adds to it.
void pad_with_arithmetic(double time_us);

}  // namespace games
