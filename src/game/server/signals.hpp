#pragma once

#include <csignal>
#include <cstdint>

namespace tickrec::ingame {

// Starts a thread of the runtime's own, which no signal is sent to. False if there is no room.
bool start_stand_in(void* (*run)(void*));

// Parks as park() does. A handled signal that this thread takes also ends the wait, unless
// `may_restart` and its handler has SA_RESTART. Gives whether one did.
bool park_until_signal(const void* key, int64_t deadline_ns, const char* what, bool may_restart);

// The mask of a call such as ppoll(), which is this thread's while the object lasts. It may be
// null.
class MaskForWait {
 public:
  explicit MaskForWait(const sigset_t* mask);
  MaskForWait(const MaskForWait&) = delete;
  ~MaskForWait();

  // What the call gives: EINTR if it found nothing, and the mask lets a signal in.
  int result_of(int found) const;

 private:
  bool has_mask_;
  uint64_t before_;
};

}  // namespace tickrec::ingame
