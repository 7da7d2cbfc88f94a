#pragma once

#include <optional>
#include <vector>

#include "os/host.hpp"
#include "protocol/recorder.pb.h"

namespace tickrec::protocol {

// A recorder that could stand in for another.
struct Spare {
  RecorderInfo recorder;       // As it was asked about.
  uint64_t lacking_bytes = 0;  // An estimate, from a sample.
};

// Whether nobody who is waited for should go to this recorder.
inline bool has_slow_disk(const Ping::Reply& reply) {
  return reply.disk_stalled() || reply.disk().slow_for_ms() > 0;
}

// Whether it has just said that it is busy, or near its limit of streams.
bool is_loaded(const os::Detector& detector, const os::Address& recorder);

// Asks the first few of `recorders` how much of `base` they have, as one does that has another room
// on its map. Gives the one that lacks least, of those that answer soon and whose disks are quick.
// A loaded one comes last, and one with over `most_streams` is left out. It changes nothing on any
// of them, and does not throw.
os::Task<std::optional<Spare>> find_cheapest_spare(os::Host& host,
                                                   std::vector<RecorderInfo> recorders,
                                                   format::Piece base, os::Duration timeout,
                                                   uint32_t most_streams = UINT32_MAX);

}  // namespace tickrec::protocol
