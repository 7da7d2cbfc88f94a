// What a game can leave in its thread, and in the C++ runtime's globals, which belong to the
// process. Between calls the world has it, so that a restored process has it too.
#pragma once

namespace tickrec::ingame {

// Once the library is loaded. A world that says nothing else has this state.
void remember_first_state();
// As a call that plays starts, and as it ends.
void take_state_from_world();
void put_state_in_world();

}  // namespace tickrec::ingame
