#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/step.hpp"
#include "os/loop.hpp"

namespace tickrec::uplink {

// A window that is to be played on several cores.
struct WindowToSplit {
  StepRange steps;  // The first has a checkpoint.
  os::Duration step_time{};
  uint64_t world_bytes = 0;
  std::vector<Step> checkpoints;  // That could become points.
  // What a point adds to the checkpoint before it. Nothing if that is not known.
  std::function<std::optional<uint64_t>(Step from, Step to)> new_bytes;
  uint64_t most_bytes = 0;  // Of all points together.
};

// The points with which the last part ends soonest. They leave the room one after another, so where
// they are large, they are fewer and the later parts shorter. journal/heavy-presses.md has the
// model.
std::vector<Step> plan_split_points(const WindowToSplit& window);

}  // namespace tickrec::uplink
