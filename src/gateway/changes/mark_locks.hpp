#pragma once

#include <map>
#include <vector>

#include "gateway/index/index.hpp"
#include "os/host.hpp"
#include "os/scope.hpp"

namespace tickrec::gateway {

// Keeps a change of a mark from coming between another's look at that mark and its own change.
// It claims the mark at all its holders or, if one is missing, at most of the machines too. So two
// gateways always meet at some recorder.
class MarkLocks {
 public:
  MarkLocks(os::Host& host, const Index& index)
      : host_(host), index_(index), unlocked_(host.loop), endings_(host.loop) {}

  enum class Purpose : uint8_t { kEdit, kRelease };
  struct Claim {
    bool granted = false;  // If not, and a holder answers now, another gateway may change it too.
    bool is_sole = false;  // If not, another that reaches other recorders may.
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
  const Index& index_;
  std::map<MarkId, Claim> locked_;
  os::Signal unlocked_;
  os::Scope endings_;
};

}  // namespace tickrec::gateway
