#pragma once

#include "game/server/threads/thread.hpp"

namespace tickrec::ingame {

// As libc's, for a mutex that is emulated. Unlocking never switches threads.
int lock_mutex(pthread_mutex_t* mutex);
int unlock_mutex(pthread_mutex_t* mutex);

}  // namespace tickrec::ingame
