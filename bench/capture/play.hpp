#pragma once

#include <functional>
#include <vector>

#include "contenders.hpp"
#include "scenario.hpp"

namespace tickrec::bench {

// All of a scenario's rooms, played once. Each play has the same worlds and actions.
struct Play {
  std::vector<games::StepCost> steps;  // The first room's, then the second's, and so on.
  uint64_t late = 0;                   // Steps that ended after the next was due.
  uint64_t unhashed = 0;
  // Of a core, for one room: its other threads and its helpers, in the second half of the play,
  // when the first base has been saved.
  double background_percent = 0;
};

using OpenRoom = std::function<std::unique_ptr<Contender>(Room::Options)>;

// Runs each room in a fresh process, at 30 steps a second, with 64 inputs in each.
Play play(const Scenario& scenario, const Course& course, const OpenRoom& open_room);

// The same rooms, each taking turns on its core with a twin that plays the same steps. So the two
// meet the machine in much the same state. Only as many pairs run at once as leave the core as busy
// as the scenario has it, or one pair if it has one room.
struct TwinPlay {
  Play rooms;
  Play twins;
};
TwinPlay play_with_twins(const Scenario& scenario, const Course& course, const OpenRoom& open_room,
                         const OpenRoom& open_twin);

}  // namespace tickrec::bench
