#pragma once

#include "rerun/doctor/finding.hpp"
#include "rerun/doctor/game_process.hpp"

namespace tickrec::doctor {

// What it costs a server to run in steps, on one core.
class ServerCosts {
 public:
  // After each step but step 0.
  void note(const GameProcess& live);
  void add_findings(uint32_t steps_per_second, std::vector<Finding>& findings) const;

 private:
  std::vector<double> work_ms_;     // Of each step.
  std::vector<double> frame_cuts_;  // 1 for a step that ran out of time in the middle of a frame.
  uint64_t interrupted_steps_ = 0;
  bool has_loops_ = false;
  size_t most_threads_ = 0;
};

}  // namespace tickrec::doctor
