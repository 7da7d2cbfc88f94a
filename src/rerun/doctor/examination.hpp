#pragma once

#include <functional>

#include "base/step_record.hpp"
#include "os/loop.hpp"
#include "rerun/doctor/finding.hpp"
#include "state/types/program.hpp"

namespace tickrec::doctor {

// A session to put a game through.
struct Exercise {
  uint64_t seed = 0;
  Bytes config;
  Step last_step;
  Step rerun_step;  // Where the re-run of its mark restores the world, or 0.
  // Asked once for each step from 0, in order. A made-up step has only actions.
  std::function<StepRecord(Step)> record;
  bool is_made_up = true;
  bool is_recorded_build = false;  // So the game must reach the records' hashes.
  std::vector<std::string> allowed;
  os::Duration step_timeout = std::chrono::seconds(10);
  std::function<void(Step)> progress;
};

// Four clients join, send an input of random bytes in most steps, chat now and then, and one
// leaves.
std::function<StepRecord(Step)> made_up_steps(uint64_t seed, Step last_step);

// Plays the exercise in one process as a room would, and in others as re-runs would, side by side.
// It stops at the first step that shows a fault. Throws if the game cannot create its world, unless
// it is a server.
std::vector<Finding> examine(const types::Program& program, const Exercise& exercise);

}  // namespace tickrec::doctor
