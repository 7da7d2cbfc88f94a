// Locks on files and on streams. The kernel and libc take all threads for one, and would block it.
#include "game/server/file_locks.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <map>

#include "game/runtime/open_files.hpp"
#include "game/server/lasting.hpp"
#include "game/server/threads/interruptions.hpp"

RUNTIMES(flock);
REAL(flockfile);
REAL(ftrylockfile);
REAL(funlockfile);

namespace tickrec::ingame {
namespace {

struct StreamLock {
  uint32_t owner = 0;
  uint32_t count = 0;
};

Lasting<std::map<const FILE*, StreamLock>> stream_locks;

// Its owner is not interrupted, so no other thread's call comes between two of its own.
bool try_to_lock(const FILE* stream) {
  StreamLock& lock = (*stream_locks)[stream];
  if (lock.count > 0 && lock.owner != this_thread().number) return false;
  lock = {this_thread().number, lock.count + 1};
  note_real_lock(0, 1);
  return true;
}

}  // namespace

// Each try is a reading, so they are some way apart.
bool waits_to_try_again(int result) {
  constexpr int64_t kPauseNs = 2'000'000;
  if (result == 0 || (errno != EAGAIN && errno != EACCES)) return false;
  park(nullptr, now_ns() + kPauseNs, "a lock on a file");
  return true;
}

extern "C" {

int __wrap_flock(int descriptor, int operation) {
  if (!is_in_thread() || (operation & (LOCK_NB | LOCK_UN)) != 0)
    return __runtime_flock(descriptor, operation);
  for (;;) {
    const int result = __runtime_flock(descriptor, operation | LOCK_NB);
    if (!waits_to_try_again(result)) return result;
  }
}

void __wrap_flockfile(FILE* stream) {
  if (!is_in_thread()) return __real_flockfile(stream);
  while (!try_to_lock(stream)) {
    wait_for_lock({.key = stream,
                   .call = "flockfile",
                   .holder = stream_locks->at(stream).owner,
                   .is_for_lock = true});
  }
}

int __wrap_ftrylockfile(FILE* stream) {
  if (!is_in_thread()) return __real_ftrylockfile(stream);
  return try_to_lock(stream) ? 0 : (note_fruitless_poll(), EBUSY);
}

void __wrap_funlockfile(FILE* stream) {
  if (!is_in_thread()) return __real_funlockfile(stream);
  note_real_lock(0, -1);
  const auto lock = stream_locks->find(stream);
  if (lock == stream_locks->end() || --lock->second.count > 0) return;
  stream_locks->erase(lock);
  wake_all(stream);
}

}  // extern "C"
}  // namespace tickrec::ingame
