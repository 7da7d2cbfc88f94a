#pragma once

#include <map>
#include <vector>

#include "gateway/mark.hpp"
#include "os/host.hpp"
#include "os/scope.hpp"

namespace tickrec::gateway {

// Keeps a change of a mark from coming between another's look at that mark and its own change.
// Between gateways that works so long as they reach one of its holders in common.
class MarkLocks {
 public:
  explicit MarkLocks(os::Host& host) : host_(host), unlocked_(host.loop), endings_(host.loop) {}

  // Runs `change` once no other change of these marks is running. `request` is the same wherever
  // one request is repeated. Throws kUnavailable if the wait is long.
  os::Task<> run_alone(std::vector<MarkRef> marks, uint64_t request, os::Task<> change);
  // For that change: whether a holder has granted its claim. If not, and a holder answers now,
  // another gateway may be changing the mark too.
  bool is_claimed(const MarkId& mark) const { return locked_.at(mark); }

 private:
  class Lock;
  class Claims;

  os::Host& host_;
  std::map<MarkId, bool> locked_;  // And whether it is claimed.
  os::Signal unlocked_;
  os::Scope endings_;
};

}  // namespace tickrec::gateway
