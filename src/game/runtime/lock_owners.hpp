// Where libc writes the id of the thread that holds a lock. A library's locks are libc's own, since
// real threads may share them, so the loader makes sure of these places before it loads a game.
#pragma once

#include <pthread.h>

namespace tickrec::ingame {

inline int& owner_of(pthread_mutex_t* mutex) { return reinterpret_cast<int*>(mutex)[2]; }
inline int& owner_of(pthread_rwlock_t* lock) { return reinterpret_cast<int*>(lock)[6]; }

}  // namespace tickrec::ingame
