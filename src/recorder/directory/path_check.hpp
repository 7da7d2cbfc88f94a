#pragma once

#include <functional>
#include <optional>

#include "os/host.hpp"
#include "os/scope.hpp"

namespace tickrec::recorder {

// Finds a link that passes small packets and silently drops large ones, as a wrong MTU does. Both
// ends look well to every other check, but no recording gets across.
//
// It tests only the way to the next on the ring, so each recorder's link is tested in both
// directions at a cost that does not grow with the fleet.
class PathCheck {
 public:
  using Follower = std::function<std::optional<os::Address>()>;

  PathCheck(os::Host& host, Follower follower);

  // The follower, if it keeps answering small pings and no large ones. Otherwise empty.
  const os::Address& loses_large_packets_to() const { return lossy_; }

 private:
  os::Task<> keep_checking();
  os::Task<bool> loses_only_large(os::Address to);

  os::Host& host_;
  Follower follower_;
  os::Address lossy_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
