#pragma once

#include <chrono>

namespace tickrec::protocol {

// How long a tombstone is in memory and in inventories, before it is on disk alone. It outlasts a
// reboot or a passing partition, so that those need no look at any disk.
constexpr std::chrono::seconds kTombstoneRecency = std::chrono::minutes(10);

// In one ListTombstones. It keeps a thread of the recorder for a second at most, on a cold disk.
constexpr size_t kMostMarksAsked = 5000;

}  // namespace tickrec::protocol
