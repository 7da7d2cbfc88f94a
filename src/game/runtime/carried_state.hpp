// What a game can leave in its thread, and in the C++ runtime's globals, which belong to the
// process. Between calls the world has it, so that a restored process has it too.
#pragma once

namespace tickrec::ingame {

// Once the library is loaded. A world that says nothing else has this state.
void remember_first_state();
// As a call that plays starts, and as it ends.
void take_state_from_world();
void put_state_in_world();
// What an OutsideWorld scope sets up is the process's, and a re-run's scope may do otherwise.
void note_start_of_scope();
void note_end_of_scope();

}  // namespace tickrec::ingame
