// The threads' stacks. They lie outside the world, so that what a function leaves behind as it
// returns is never hashed or stored, and so that an overflow faults as it would in any program.
#pragma once

#include "game/server/threads/thread.hpp"

namespace tickrec::ingame {

// Gives a thread that is not yet listed a stack on which it starts in tickrec_run_thread(). False
// if there is no room.
bool make_stack(ThreadStack& stack, uint64_t bytes);
void free_stack(ThreadStack& stack);

// As a step begins and ends. The world may have been replaced between them.
void take_stacks_from_world();
void put_stacks_in_world();
// Call it whenever a thread has run.
void note_use(const ThreadStack& stack);

}  // namespace tickrec::ingame
