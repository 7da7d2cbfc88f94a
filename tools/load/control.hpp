#pragma once

#include <array>

#include "load/live_room.hpp"

namespace tickrec::load {

// What a group's room costs with recording off, which is taken off what it costs with it on.
struct Control {
  // The median step of each sort: an ordinary one, and one that refills the world.
  struct Cost {
    double cpu_us = 0;
    double wall_us = 0;
  };
  std::array<Cost, 2> steps;
  double work_us = 0;  // The synthetic game's arithmetic, in the median step.
  double memory_bytes = 0;

  // Counts one step of a room like this one, and what recording added to it. A real game's step is
  // compared with its unrecorded twin's, and the synthetic game's with the median.
  void tally_step(Run& run, const RoomPlan& plan, const Json& line) const;
  // Recording has no part in the game's arithmetic, so a delay there is the machine's own.
  void tally_stalls(Tally& tally, const Json& line) const;
};

// Runs one room of the group unrecorded, with its bots, for a few seconds.
os::Task<Control> measure_control(Run& run, size_t group);

}  // namespace tickrec::load
