// A server's parallel loops, of whatever library, are run by a team. Each member has a lane
// (game/runtime/job_requests.hpp), so the world comes out the same on any number of real threads.
//
// A team plays in rounds, each of which is one of the runtime's loops. A member leaves a round by
// ending, by waiting for the team, or by waiting for a lock, and keeps its lane's stack until the
// next. Those stacks are not in the world, so a step never ends while a team is at work.
#pragma once

#include <cstdint>

#include "game/runtime/job_requests.hpp"

namespace tickrec::ingame {

constexpr uint32_t kMostMembers = kJobLanes;

// The machine's cores, as the session first saw them, rounded down to a power of two. A program
// that sizes an array by its cores can then index it by a member's number.
uint32_t usual_team_size();

// False within a team, while another is waiting for a lock, outside the server's threads, and in a
// thread that has asked for the background, whose loops must stay open to interruption. The caller
// then does all the work itself.
bool can_start_team();

using TeamWork = void(void* context, uint32_t member);
// Starts members 0 to `size` - 1, and returns once all that have started have ended. Member 0
// stands for the caller: it has that thread's id and its thread_local variables.
void run_team(uint32_t size, TeamWork* work, void* context);

// ---- For a member ----

// Adds a member that has not yet been started, from the next round on.
void add_member(uint32_t member);
// Returns once all the others have called it too, or have ended.
void wait_for_team();

}  // namespace tickrec::ingame
