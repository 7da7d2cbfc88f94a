#pragma once

namespace tickrec::ingame {

// Fails the call, with the threads' names, if some have long waited for each other, or if all have
// and nothing outside can wake one.
void fail_if_deadlocked();

}  // namespace tickrec::ingame
