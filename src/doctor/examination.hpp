#pragma once

#include <functional>

#include "base/step.hpp"
#include "doctor/finding.hpp"
#include "os/loop.hpp"
#include "schema/program.hpp"

namespace tickrec::doctor {

// A session to put a game through.
struct Exercise {
  uint64_t seed = 0;
  Bytes config;
  Step last_step;
  std::function<Bytes(Step)> actions;  // Packed. Asked once for each step, in order.
  os::Duration step_timeout = std::chrono::seconds(10);
  std::function<void(Step)> progress;
};

// Four clients join, send an input of random bytes in most steps, chat now and then, and one
// leaves.
std::function<Bytes(Step)> made_up_actions(uint64_t seed, Step last_step);

// Plays the exercise in one process as a room would, and in others as re-runs would, side by side.
// It stops at the first step that shows a fault. Throws if the game cannot create its world.
std::vector<Finding> examine(const schema::Program& program, const Exercise& exercise);

}  // namespace tickrec::doctor
