#pragma once

#include <vector>

#include "os/host.hpp"
#include "protocol/gateway.pb.h"

namespace tickrec::protocol {

// A recorder that could take a room.
struct RecorderOffer {
  const RecorderInfo* recorder = nullptr;
  double share_used = 0;
  unsigned streams = 0;
  bool has_map = false;
  bool busy = false;
  bool has_slow_disk = false;

  void add_stream(bool of_the_map) {
    ++streams;
    has_map = has_map || of_the_map;
  }
  // Windows stop at 0.95, to leave room for their shortcuts.
  bool is_full() const { return share_used >= 0.92; }
};

// The best for a room first, on distinct machines, and at first in distinct zones. The least loaded
// win, with a preference for those that have the room's map.
std::vector<RecorderOffer> choose_recorders(std::vector<RecorderOffer> offers, const Place& room,
                                            unsigned copies, os::Random& random);

// Adds those of `full` that `placed` needs, to span enough machines and two zones. They take no
// stream, but a press that nobody else has room for is then refused, and not left to wait.
void add_last_resorts(google::protobuf::RepeatedPtrField<RecorderInfo>& placed,
                      const std::vector<const RecorderInfo*>& full, const Place& room,
                      unsigned copies);

// Whether the room has already tried this recorder where it is now.
bool avoids(const Place& room, const RecorderInfo& recorder);

}  // namespace tickrec::protocol
