#pragma once

namespace tickrec::ingame {

// After a try for a lock on a file: if someone else has it, this thread sleeps a little.
bool waits_to_try_again(int result);

}  // namespace tickrec::ingame
