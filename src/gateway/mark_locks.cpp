#include "gateway/mark_locks.hpp"

#include <algorithm>

#include "gateway/timing.hpp"
#include "os/scope.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

using protocol::ClaimMark;

constexpr auto kClaimPoll = 10ms;  // About as long as an edit takes.

// All take them in one order, so no two wait for each other. A holder that does not answer, or is
// too old to know the call, is passed over.
os::Task<> claim_in_turn(os::Host& host, std::set<os::Address> holders, ClaimMark claim) {
  const os::Time deadline = host.loop.now() + kFreshReportTime;
  for (const os::Address& holder : holders) {
    for (;;) {
      auto reply = co_await os::attempt(protocol::call(host, holder, claim, kPatience));
      if (!reply || reply->granted()) break;
      if (host.loop.now() >= deadline)
        fail(Cause::kUnavailable, "nothing was changed: someone else is editing it; try again");
      co_await os::sleep(host.loop, kClaimPoll);
    }
  }
}

}  // namespace

class MarkLocks::Lock {
 public:
  Lock(MarkLocks& locks, const std::vector<MarkRef>& marks) : locks_(locks), marks_(marks) {
    for (const MarkRef& mark : marks_) locks_.locked_.insert(mark->id);
  }
  Lock(const Lock&) = delete;
  ~Lock() {
    for (const MarkRef& mark : marks_) locks_.locked_.erase(mark->id);
    locks_.unlocked_.notify();
  }

 private:
  MarkLocks& locks_;
  const std::vector<MarkRef>& marks_;
};

os::Task<> MarkLocks::run_alone(std::vector<MarkRef> marks, os::Task<> change) {
  const os::Time deadline = host_.loop.now() + kRequestTime;
  const auto is_locked = [this](const MarkRef& mark) { return locked_.contains(mark->id); };
  while (std::ranges::any_of(marks, is_locked)) {
    if (!co_await unlocked_.wait_until(deadline))
      fail(Cause::kUnavailable, "nothing was changed: earlier changes are still being stored");
  }
  const Lock lock(*this, marks);
  co_await change;
}

os::Task<> MarkLocks::run_claimed(MarkRef mark, uint64_t request, os::Task<> change) {
  std::set<os::Address> holders;
  for (const Recorder* holder : mark->holders()) holders.insert(holder->info.address());
  ClaimMark claim;
  claim.set_mark(mark->id.bytes());
  claim.set_claimant(request);
  claim.set_time_ms(kRequestTime / 1ms);
  os::Outcome<> outcome = co_await os::attempt(claim_in_turn(host_, holders, claim));
  if (outcome) outcome = co_await os::attempt(std::move(change));

  claim.set_time_ms(0);
  os::Group<os::Address, ClaimMark::Reply> endings(host_.loop);
  for (const os::Address& holder : holders)
    endings.add(holder, protocol::call(host_, holder, claim, kPatience));
  while (endings.pending() > 0) co_await endings.next();
  if (!outcome) throw Error(outcome.error());
}

}  // namespace tickrec::gateway
