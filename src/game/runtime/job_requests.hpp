// How a game's parallel loop is run. The game cuts it into one job for each of a fixed number of
// lanes, and a lane has its own stack, heap and thread_local variables. The loader only chooses
// which thread runs which lane, and when, and none of that can show in the world.
//
// Recorded builds are run by later versions of tickrec, so add only at the end.
#pragma once

#include "game/runtime/gates.h"
#include "game/runtime/layout.hpp"

namespace tickrec::ingame {

// Lanes are numbered from 1, since the step itself counts as lane 0. Four jobs for each of four
// threads even out their work, and each lane costs a loop about 3 microseconds.
constexpr uint32_t kJobLanes = 16;

// A machine has many rooms, so one does not take all of its cores unless it is told to.
constexpr uint32_t kMostJobThreadsUnasked = 4;

// Where the first `taken` of `shares` even shares of `count` numbers end.
constexpr uint64_t end_of_share(uint64_t count, uint32_t shares, uint32_t taken) {
  return count / shares * taken + (taken < count % shares ? taken : count % shares);
}

constexpr uint64_t kLaneStackBytes = 1ULL << LANE_STACK_BITS;
constexpr uint64_t lane_stack_top(uint32_t lane) {
  return LANE_STACKS + (lane + 1) * kLaneStackBytes;
}
static_assert(lane_stack_top(kJobLanes) <= LANE_STACKS + (1ULL << LANE_SPAN_BITS));

enum class JobRequest : uint32_t {
  kRun,   // Runs the lanes from 1 to `lane`, and returns when all are done.
  kTurn,  // From that lane. Returns when all before it are done.
  // Before a server's loop, with lane 1. In place of `enter` is the address of a CallersStack. The
  // loader of 0.3.0 takes it for kTurn, and so does nothing.
  kServersLoop,
};

// The part in use of the stack of the thread that starts a loop.
struct CallersStack {
  uint64_t begin = 0;
  uint64_t end = 0;
};

using EnterLane = void(uint64_t stack_top, uint32_t lane);
// It runs behind a gate. Negative if the machine has no memory for the lanes.
using ScheduleJobs = int64_t(JobRequest request, uint32_t lane, EnterLane* enter);

}  // namespace tickrec::ingame
