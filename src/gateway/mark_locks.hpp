#pragma once

#include <set>
#include <vector>

#include "gateway/mark.hpp"
#include "os/host.hpp"
#include "os/signal.hpp"

namespace tickrec::gateway {

// Keeps a change of a mark from coming between another's look at that mark and its own change.
class MarkLocks {
 public:
  explicit MarkLocks(os::Host& host) : host_(host), unlocked_(host.loop) {}

  // Runs `change` once no other of these marks is running in this gateway.
  os::Task<> run_alone(std::vector<MarkRef> marks, os::Task<> change);
  // The same among all gateways that call this, so long as they reach one holder in common.
  // `request` is the same for every attempt at one change. Throws kUnavailable after a short wait.
  os::Task<> run_claimed(MarkRef mark, uint64_t request, os::Task<> change);

 private:
  class Lock;

  os::Host& host_;
  std::set<MarkId> locked_;
  os::Signal unlocked_;
};

}  // namespace tickrec::gateway
