#pragma once

#include <cstdint>
#include <string>

#include "synthetic/wire.hpp"

namespace tickrec::synthetic {

// What a step cost the tick thread, in microseconds, less the game's arithmetic.
struct StepCost {
  double cpu_us = 0;
  double wall_us = 0;
  double blocked_us = 0;  // All its time off the processor, if it gave that up even once.
};

// Measures from its construction to stop(), with the kernel's clocks and not the SDK's statistics.
class StepTimer {
 public:
  // Has the loaded game report its arithmetic to each StepTimer.
  static void attach_to(const std::string& game_library);

  StepTimer();
  StepCost stop() const;

 private:
  int64_t waits_;
  Clock::time_point wall_;
  double cpu_us_;
};

// How many operations of the game's work this processor does in a millisecond, at its best.
uint64_t calibrate_work();

}  // namespace tickrec::synthetic
