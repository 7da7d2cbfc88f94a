// The static functions of std::ios_base, whose memory is otherwise the process's.
#include <atomic>

#include "game/runtime/process.hpp"

namespace tickrec::ingame {

extern "C" {
IN_WORLD(stream_indices) int tickrec_stream_indices;
IN_WORLD(asked_for_no_sync) bool tickrec_asked_for_no_sync;
}

extern "C" {

// xalloc().
int __wrap__ZNSt8ios_base6xallocEv() {
  constexpr int kFirst = 4;           // As libstdc++ has it.
  constexpr int kFirstOutside = 256;  // Beyond any game's, yet a stream's table for it is small.
  static constinit std::atomic<int> outside = kFirstOutside;
  if (!allocates_in_world()) return outside++;
  take_turn();
  return kFirst + tickrec_stream_indices++;
}

// sync_with_stdio(). To stay in step with stdio is only slower, and needs no buffers of its own.
bool __wrap__ZNSt8ios_base15sync_with_stdioEb(bool syncs) {
  if (!allocates_in_world()) return true;
  take_turn();
  const bool synced = !tickrec_asked_for_no_sync;
  if (!syncs) tickrec_asked_for_no_sync = true;
  return synced;
}

}  // extern "C"
}  // namespace tickrec::ingame
