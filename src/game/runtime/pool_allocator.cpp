// The free lists of __gnu_cxx::__pool_alloc are in the world. An OutsideWorld scope and the game's
// other threads get a second set. Only a game that uses that allocator links this.
#include <pthread.h>

#include <new>

#include "game/runtime/process.hpp"

// Members of __gnu_cxx::__pool_alloc_base.
#define FREE_LIST(prefix) prefix##_ZN9__gnu_cxx17__pool_alloc_base16_M_get_free_listEm
#define MUTEX(prefix) prefix##_ZN9__gnu_cxx17__pool_alloc_base12_M_get_mutexEv
#define REFILL(prefix) prefix##_ZN9__gnu_cxx17__pool_alloc_base9_M_refillEm

namespace tickrec::ingame {
namespace {

constexpr size_t kGrainBytes = 8, kMostBytes = 128;  // As in ext/pool_allocator.h.

void* outside_lists[kMostBytes / kGrainBytes];
pthread_mutex_t outside_mutex = PTHREAD_MUTEX_INITIALIZER;

}  // namespace

extern "C" {

void** FREE_LIST(__real_)(void* pool, size_t bytes);
pthread_mutex_t* MUTEX(__real_)(void* pool);
void* REFILL(__real_)(void* pool, size_t bytes);

void** FREE_LIST(__wrap_)(void* pool, size_t bytes) {
  return allocates_in_world() ? FREE_LIST(__real_)(pool, bytes)
                              : &outside_lists[(bytes - 1) / kGrainBytes];
}

pthread_mutex_t* MUTEX(__wrap_)(void* pool) {
  return allocates_in_world() ? MUTEX(__real_)(pool) : &outside_mutex;
}

void* REFILL(__wrap_)(void* pool, size_t bytes) {
  return allocates_in_world() ? REFILL(__real_)(pool, bytes) : operator new(bytes);
}

}  // extern "C"
}  // namespace tickrec::ingame
