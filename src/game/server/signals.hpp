#pragma once

#include <cstdint>

namespace tickrec::ingame {

// The calling thread is the one that signals interrupt.
void note_main_thread();

// Parks as park() does. In the main thread, a handled signal also ends the wait, unless
// `may_restart` and its handler has SA_RESTART. Gives whether one did.
bool park_until_signal(const void* key, int64_t deadline_ns, const char* what, bool may_restart);

}  // namespace tickrec::ingame
