// The one file that differs between synthetic-room and synthetic-room-hooks.
#include "synthetic/server.hpp"

namespace tickrec::synthetic {

void lose_log([[maybe_unused]] Room& room) {
#ifdef TICKREC_ROOM_TEST_HOOKS
  tickrec_room_lose_log(room.get());
#else
  throw std::runtime_error("this SDK cannot lose a log record: run synthetic-room-hooks");
#endif
}

void lose_hash([[maybe_unused]] Room& room) {
#ifdef TICKREC_ROOM_TEST_HOOKS
  tickrec_room_lose_hash(room.get());
#else
  throw std::runtime_error("this SDK cannot lose a hash: run synthetic-room-hooks");
#endif
}

}  // namespace tickrec::synthetic
