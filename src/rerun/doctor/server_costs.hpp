#pragma once

#include "rerun/doctor/finding.hpp"
#include "rerun/doctor/game_process.hpp"

namespace tickrec::doctor {

// What it costs a server to run in steps, on one core.
class ServerCosts {
 public:
  // After each step but step 0.
  void note(const GameProcess& live);
  Finding finding(uint32_t steps_per_second) const;

 private:
  uint64_t steps_ = 0;
  uint64_t interrupted_steps_ = 0;
  uint64_t total_ms_ = 0;
  uint64_t longest_ms_ = 0;
  size_t most_threads_ = 0;
};

}  // namespace tickrec::doctor
