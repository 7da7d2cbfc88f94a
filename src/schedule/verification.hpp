#pragma once

#include <chrono>
#include <functional>

#include "base/bytes.hpp"
#include "protocol/attendance.pb.h"

// What a holder that orders a verification and the worker that does it must agree on.
namespace tickrec::schedule {

constexpr std::chrono::seconds kLongestVerifyAnswer{5};

// More would only take memory and time from batches.
constexpr unsigned verifying_slots(unsigned slots) { return (slots + 1) / 2; }

// Equal for orders that one play answers.
inline Bytes subject_of(const protocol::Verify& order) {
  return order.has_sample() ? "build " + order.sample().session().build()
                            : order.unproved().SerializeAsString();
}

// The lowest gets the mark, so a server that comes or goes moves only its own share. Holders and
// gateways rank workers alike, and so the web page finds a warm cache.
inline uint64_t rank_for(BytesView mark, BytesView server) {
  constexpr uint64_t kMixer = 0x9e3779b97f4a7c15;  // 2^64 / golden ratio.
  const uint64_t mixed = (std::hash<BytesView>()(mark) ^ std::hash<BytesView>()(server)) * kMixer;
  return (mixed ^ (mixed >> 32)) * kMixer;
}

}  // namespace tickrec::schedule
