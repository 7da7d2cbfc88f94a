#pragma once

#include "uplink/streams.hpp"

namespace tickrec::uplink {

// Moves a stream from a recorder that works to a better one, within the budget of Moves. The old
// stream goes on until the new one has caught up.
struct Leaving {
  LiveSession& session;
  History& history;
  RecorderPool& pool;
  Streams& streams;

  // To one of the first few `spares` that keeps the copies as far apart as they are, and has at
  // most `most_streams`. False if there is none. `why` is for the log.
  os::Task<bool> leave(RecorderInfo left, std::vector<RecorderInfo> spares, const char* why,
                       uint32_t most_streams = UINT32_MAX) const;
};

}  // namespace tickrec::uplink
