#include "ledger/keeper/lessee.hpp"

#include <algorithm>

#include "ledger/leases.hpp"
#include "ledger/timing.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::ledger {

Lessee::Lessee(os::Host& host, Replica& replica, const Voter& voter, Owner owner)
    : host_(host),
      replica_(replica),
      voter_(voter),
      owner_(std::move(owner)),
      progressed_(host.loop),
      tasks_(host.loop) {
  request_.set_lessee(host.random());
}

void Lessee::stop() {
  tasks_.cancel();
  until_ = os::Time::min();
}

void Lessee::give_up() {
  ++breaks_;
  until_ = os::Time::min();
  recalled_.clear();
  request_.clear_lessor();
}

os::Task<> Lessee::keep_renewing() {
  for (;;) {
    if (!replica_.is_usable()) {
      co_await replica_.changed().wait();
    } else if (const os::Address leader = voter_.leader(); leader.empty()) {
      co_await replica_.changed().wait_for(kHeartbeat);
    } else {
      // A leader of 0.3.0 does not know the call.
      const os::Outcome<> renewed = co_await os::attempt(renew(leader));
      if (!renewed) co_await os::sleep(host_.loop, kRenewalPeriod);
    }
  }
}

os::Task<> Lessee::renew(os::Address leader) {
  const os::Time patience_ends = host_.loop.now() + kHeartbeat;
  while (std::ranges::any_of(recalled_, owner_.is_vouched_for) && host_.loop.now() < patience_ends)
    co_await progressed_.wait_until(patience_ends);
  request_.clear_still_vouched();
  for (const MarkId& mark : recalled_) {
    if (owner_.is_vouched_for(mark)) request_.add_still_vouched(mark.bytes());
  }
  const os::Time sent = host_.loop.now();
  request_.set_may_wait(request_.still_vouched().empty() && until_ > sent);
  *request_.mutable_lineage() = replica_.head().keepers().lineage();
  const uint64_t breaks = breaks_;
  const RenewLease::Reply grant =
      co_await protocol::call(host_, leader, request_, 2 * kRenewalPeriod + kAnswerTime);

  const os::Time deadline = host_.loop.now() + kHeartbeat;
  while (replica_.entry() < grant.entry() && host_.loop.now() < deadline)
    co_await replica_.changed().wait_until(deadline);
  if (!grant.has_lease() || breaks != breaks_)
    fail(Cause::kUnavailable, "the leader gives no lease");
  if (replica_.entry() >= grant.entry()) take(grant, sent);
}

void Lessee::take(const RenewLease::Reply& grant, os::Time sent) {
  std::set<MarkId> recalled;
  for (const Bytes& mark : grant.recalled()) recalled.emplace(mark);
  std::vector<MarkId> changed;
  std::ranges::set_symmetric_difference(recalled, recalled_, std::back_inserter(changed));
  recalled_ = std::move(recalled);
  std::ranges::for_each(changed, owner_.on_recall);
  until_ = end_of(grant.lease(), sent);
  until_unix_ms_ = grant.lease().until_unix_ms();
  request_.set_lessor(grant.lessor());
  request_.set_heard(grant.number());
}

}  // namespace tickrec::ledger
