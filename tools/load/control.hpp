#pragma once

#include <array>

#include "load/live_room.hpp"
#include "tick_gate/tick_gate.hpp"

namespace tickrec::load {

// What a group's room costs with recording off, which is taken off what it costs with it on.
struct Control {
  // The synthetic game has two sorts of step: an ordinary one, and one that refills the world.
  std::array<tick_gate::Baseline, 2> steps;
  double memory_bytes = 0;

  // Counts one step of a room like this one, and what recording added to it. A real game's step is
  // compared with its twins' plays of it, and the synthetic game's with `steps`.
  void tally_step(Run& run, const RoomPlan& plan, const StepPlays& plays) const;
};

// Runs one room of the group unrecorded, with its bots, for a few seconds.
os::Task<Control> measure_control(Run& run, size_t group);

}  // namespace tickrec::load
