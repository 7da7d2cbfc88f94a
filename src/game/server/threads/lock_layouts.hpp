// What a server's locks, conditions, barriers and semaphores hold. These bytes are in the world, so
// libc neither writes nor reads them: its own layouts change, even within one of its releases.
// All that is taken from it is what its static initialisers compile into a program: zeros, and the
// place of a kind. The other places are those of tickrec 0.3.0, whose worlds a patch may take over.
#pragma once

#include <pthread.h>
#include <semaphore.h>

#include <cstddef>
#include <cstdint>
#include <cstring>

namespace tickrec::ingame {

struct [[gnu::may_alias]] Mutex {
  using Opaque = pthread_mutex_t;
  static constexpr int kFree = 0, kTaken = 1, kWanted = 2;
  static constexpr int kKindBits = 3, kRobust = 16, kDestroyed = -1;

  int state;
  uint32_t depth;
  int owner;
  uint32_t users;
  int kind;
};
static_assert(offsetof(Mutex, kind) == offsetof(pthread_mutex_t, __data.__kind));

struct [[gnu::may_alias]] SharedLock {
  using Opaque = pthread_rwlock_t;

  uint32_t readers;
  uint32_t waiting_writers;
  uint32_t unused[2];
  int readers_numbers;  // Their exclusive or. So a lone reader can be named in a deadlock.
  uint32_t unused_too;
  int writer;
  uint32_t more_unused[5];
  int kind;
};
static_assert(offsetof(SharedLock, kind) == offsetof(pthread_rwlock_t, __data.__flags));

struct [[gnu::may_alias]] Barrier {
  using Opaque = pthread_barrier_t;

  uint32_t arrived, round, count;
};

struct [[gnu::may_alias]] Semaphore {
  using Opaque = sem_t;

  uint32_t count;
};

// One that is taken has minus its holder's number.
constexpr int kFreeSpinLock = 1;

template <typename Own>
Own& as(typename Own::Opaque* opaque) {
  static_assert(sizeof(Own) <= sizeof *opaque);
  return *reinterpret_cast<Own*>(opaque);
}

template <typename Own>
Own& cleared_as(typename Own::Opaque* opaque) {
  std::memset(opaque, 0, sizeof *opaque);
  return as<Own>(opaque);
}

}  // namespace tickrec::ingame
