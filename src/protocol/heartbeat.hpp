#pragma once

#include <algorithm>
#include <chrono>

namespace tickrec::protocol {

// How often a recorder sends its inventory. The gateways of a large fleet ask for less, but never
// for so little that one late report would use up a silent recorder's 20 s of grace.
constexpr std::chrono::seconds kHeartbeat{1};
constexpr std::chrono::seconds kSlowestHeartbeat{10};
// A delegate holds an inventory back for no longer, to send it with others.
constexpr std::chrono::milliseconds kLongestGathering{1500};

// That of an inventory, or of its reply.
template <typename Message>
std::chrono::milliseconds heartbeat_of(const Message& message) {
  return std::clamp<std::chrono::milliseconds>(std::chrono::milliseconds(message.heartbeat_ms()),
                                               kHeartbeat, kSlowestHeartbeat);
}

}  // namespace tickrec::protocol
