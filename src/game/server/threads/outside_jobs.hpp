#pragma once

namespace tickrec::ingame {

// As a step begins: wakes the threads whose results from tickrec_run_outside() arrive in it.
void deliver_outside_results();

}  // namespace tickrec::ingame
