#pragma once

namespace tickrec::ingame {

// As a thread ends: runs the destructors of its thread_local variables, and then those of its keys.
void destroy_own_values();

}  // namespace tickrec::ingame
