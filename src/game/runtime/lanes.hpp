// What the step and each of its jobs keep to themselves. See job_requests.hpp.
#pragma once

#include <array>

#include "game/runtime/job_requests.hpp"

namespace tickrec::ingame {

struct alignas(1 << LANE_BITS) Lane {
  int error = 0;  // The game's errno. A gate copies it to libc's before each call, and back after.
  bool lacks_turn = false;
  int* libc_error = nullptr;
  uint64_t host_stack = 0;  // Where tickrec_leave() returns to.
  int outside_depth = 0;
  int error_before_scope = 0;
  std::array<void*, 2> exceptions{};  // In flight, as libstdc++'s __cxa_eh_globals.
};
static_assert(sizeof(Lane) == 1 << LANE_BITS && offsetof(Lane, error) == LANE_ERROR &&
              offsetof(Lane, lacks_turn) == LANE_LACKS_TURN &&
              offsetof(Lane, libc_error) == LANE_LIBC_ERROR &&
              offsetof(Lane, host_stack) == LANE_HOST_STACK &&
              offsetof(Lane, outside_depth) == LANE_OUTSIDE_DEPTH);

extern "C" {
extern std::array<Lane, 1 + kJobLanes> tickrec_lanes;
// In enter.S. Abandons the lane's stack, and returns to whoever entered it.
[[noreturn]] void tickrec_leave(Lane* lane);
void tickrec_wait_for_turn();
void tickrec_wait_keeping_vectors();  // In gates.S.
}

inline uint64_t stack_address() { return reinterpret_cast<uint64_t>(__builtin_frame_address(0)); }

// By the stack that this is on, be it the lane's own or that of its imports. 0 if neither.
inline uint32_t lane_number() {
  const uint64_t offset = stack_address() - (LANE_STACKS - LANE_IMPORTS_DISTANCE);
  const uint64_t in_span = offset & ~uint64_t{LANE_IMPORTS_DISTANCE};
  return in_span >> LANE_SPAN_BITS == 0 ? in_span >> LANE_STACK_BITS : 0;
}
inline Lane& lane() { return tickrec_lanes[lane_number()]; }
inline bool is_in_job() { return lane_number() != 0; }

// Call it before touching anything that jobs share. A job then waits until those before it are
// done, and keeps its turn to its end.
inline void take_turn() {
  if (lane().lacks_turn) tickrec_wait_for_turn();
}

// The same in the middle of the game's code, which may have whole vector registers in use.
inline void take_turn_keeping_vectors() {
  if (lane().lacks_turn) tickrec_wait_keeping_vectors();
}

// For a server, before each of its loops.
void name_callers_stack(const CallersStack& stack);

void meet_scheduler(uint64_t schedule_jobs);

}  // namespace tickrec::ingame
