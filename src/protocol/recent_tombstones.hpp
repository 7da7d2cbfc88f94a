#pragma once

#include <chrono>

namespace tickrec::protocol {

// How long a tombstone is in memory and in inventories, before it is on disk alone. It outlasts a
// reboot or a passing partition, so that those need no look at any disk.
constexpr std::chrono::seconds kTombstoneRecency = std::chrono::minutes(10);

// In one ListTombstones. It keeps a thread of the recorder for a second at most, on a cold disk.
constexpr size_t kMostMarksAsked = 5000;
constexpr std::chrono::seconds kArchiveAnswerTime(3);

// A recorder that has been out of touch for this long may have missed a tombstone that is no longer
// recent. The other half is a margin for messages on their way.
template <typename Duration>
constexpr Duration longest_out_of_touch(Duration recency) {
  return recency / 2;
}

}  // namespace tickrec::protocol
