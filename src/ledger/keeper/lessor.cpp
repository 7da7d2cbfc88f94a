#include "ledger/keeper/lessor.hpp"

#include <algorithm>

#include "format/records.hpp"
#include "ledger/keepers.hpp"
#include "ledger/leases.hpp"

namespace tickrec::ledger {
namespace {

// Whoever asked for the change may be about to repeat it, after a timeout.
constexpr os::Duration kRecallLife = 2 * kLeaseWait;

}  // namespace

void Lessor::note_round(os::Time began, int64_t began_unix_ms, const Head& head) {
  const os::Time now = loop_.now();
  tenure_ends_ = began + protocol::kLeaseTerm;
  tenure_ends_unix_ms_ = began_unix_ms + protocol::kLeaseTerm.count();
  lineage_ = head.keepers().lineage();
  entry_ = head.clock().entry();
  std::erase_if(recalls_, [&](const auto& one) { return one.second.wanted + kRecallLife < now; });
  std::erase_if(lessees_, [&](const auto& one) { return has_ended(one.second.until, now); });
  news_.notify();
}

bool Lessor::recall(const MarkId& mark) {
  const auto [recall, is_new] = recalls_.try_emplace(mark, recalls_made_ + 1, loop_.now());
  if (is_new) {
    ++recalls_made_;
    news_.notify();
  }
  recall->second.wanted = loop_.now();
  return is_clear(mark, recall->second);
}

void Lessor::end_recalls(const Marks& marks) {
  if (!marks.empty())
    end_tenure();  // A grant as of the entry before would let keepers vouch for them again.
  for (const MarkId& mark : marks) recalls_.erase(mark);
}

bool Lessor::is_clear(const MarkId& mark, const Recall& recall) const {
  const os::Time now = loop_.now();
  if (!has_waited()) return false;
  // Every later grant has left it out.
  if (now >= recall.made + kLeaseWait) return true;
  return std::ranges::all_of(lessees_, [&](const auto& one) {
    const Lessee& lessee = one.second;
    return has_ended(lessee.until, now) ||
           (lessee.heard >= recall.number && !lessee.still_vouched.contains(mark));
  });
}

size_t Lessor::count_clear() const {
  return std::ranges::count_if(recalls_,
                               [&](const auto& one) { return is_clear(one.first, one.second); });
}

void Lessor::hear(const RenewLease& request) {
  const auto lessee = lessees_.find(request.lessee());
  if (lessee == lessees_.end() || request.lessor() != id_ || request.heard() < lessee->second.heard)
    return;
  Marks still_vouched;
  for (const Bytes& mark : request.still_vouched()) still_vouched.emplace(mark);
  const size_t clear_before = count_clear();
  lessee->second.heard = request.heard();
  lessee->second.still_vouched = std::move(still_vouched);
  if (count_clear() > clear_before) cleared_.notify();
}

os::Task<RenewLease::Reply> Lessor::answer(RenewLease request) {
  const os::Time asked = loop_.now();
  hear(request);
  const auto has_news = [&] {
    return tenure_ends_ > loop_.now() &&
           (request.lessor() != id_ || request.heard() != recalls_made_ || !request.may_wait() ||
            loop_.now() >= asked + kRenewalPeriod);
  };
  const os::Time deadline = asked + 2 * kRenewalPeriod;
  while (!has_news() && loop_.now() < deadline) co_await news_.wait_until(deadline);
  RenewLease::Reply reply;
  if (tenure_ends_ <= loop_.now() || request.lineage() != lineage_) co_return reply;

  // One that has had no lease from here owes no word on earlier recalls.
  lessees_.try_emplace(request.lessee(), tenure_ends_, recalls_made_).first->second.until =
      tenure_ends_;
  *reply.mutable_lease() = lease_until(tenure_ends_, tenure_ends_unix_ms_, asked);
  reply.set_lessor(id_);
  reply.set_entry(entry_);
  reply.set_number(recalls_made_);
  for (const auto& [mark, recall] : recalls_) reply.add_recalled(mark.bytes());
  co_return reply;
}

}  // namespace tickrec::ledger
