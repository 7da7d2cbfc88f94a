#pragma once

#include <cstdint>
#include <string>

#include "common/stopwatch.hpp"

namespace tickrec::synthetic {

// What a step cost the tick thread, in microseconds, less the game's arithmetic.
using StepCost = games::Stopwatch::Reading;

// Measures from its construction to stop().
class StepTimer {
 public:
  // Has the loaded game report its arithmetic to each StepTimer.
  static void attach_to(const std::string& game_library);

  StepTimer();
  StepCost stop() const;
  // The processor time of the arithmetic that stop() leaves out.
  static double work_us();

 private:
  games::Stopwatch stopwatch_;
};

// How many operations of the game's work this processor does in a millisecond, at its best.
uint64_t calibrate_work();

}  // namespace tickrec::synthetic
