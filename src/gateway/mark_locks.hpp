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

  enum class Purpose : uint8_t { kEdit, kRelease };
  struct Claim {
    bool granted = false;  // If not, and a holder answers now, another gateway may change it too.
    // An earlier release by filter broke off, and any recorder may have its tombstone.
    bool may_be_released = false;
    os::Time until;  // No holder lets it run out sooner.
  };

  // Runs `change` once no other change of these marks is running. `request` is the same wherever
  // one request is repeated. Throws kUnavailable if the wait is long.
  os::Task<> run_alone(std::vector<MarkRef> marks, Purpose purpose, uint64_t request,
                       os::Task<> change);
  // For that change.
  const Claim& claim_on(const MarkId& mark) const { return locked_.at(mark); }

 private:
  class Lock;
  class Claims;

  os::Host& host_;
  std::map<MarkId, Claim> locked_;
  os::Signal unlocked_;
  os::Scope endings_;
};

}  // namespace tickrec::gateway
