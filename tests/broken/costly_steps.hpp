// Two faults that the Tick gate must catch. A room calls one of them in each step.
#pragma once

namespace tickrec::broken {

// Once, a second after the first call, hashes for about 3 ms.
void hash_on_a_timer();

// In every twentieth call, touches a page that the kernel has locked for another thread, and so
// sleeps in a fault.
void wait_for_a_page();

}  // namespace tickrec::broken
