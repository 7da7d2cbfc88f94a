#pragma once

namespace tickrec::ingame {

// Runs the constructors of the server's libraries, and has exit() run all destructor functions.
void set_up_libraries();

}  // namespace tickrec::ingame
