#pragma once

#include <pthread.h>

#include <cstdint>

namespace tickrec::ingame {

// What a world holds of a pthread_cond_t that libc is not using. libc's own flags have moved from
// one of its updates to the next, and the hash must depend on nothing but the game (rule 1).
struct [[gnu::may_alias]] Condition {
  using Opaque = pthread_cond_t;
  static constexpr uint32_t kIsMonotonic = 2, kIsDestroyed = 4;

  uint32_t unused[9];
  uint32_t flags;
  uint32_t unused_too[2];
};
static_assert(sizeof(Condition) == sizeof(pthread_cond_t));

}  // namespace tickrec::ingame
