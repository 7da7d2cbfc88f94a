#pragma once

#include <set>

#include "base/ids.hpp"
#include "ledger/agreement.pb.h"
#include "ledger/table.hpp"
#include "os/loop.hpp"
#include "protocol/lookup/vouch.hpp"

// What all who give, pass on or hold a lease have in common (rule 38).
namespace tickrec::ledger {

// From a leader's round until nobody can still have a lease of it.
constexpr os::Duration kLeaseWait = protocol::kLeaseTerm + protocol::kLeaseMargin;
// A keeper's lease is renewed by the first round that ends this long after it has asked. That is
// every second one, which with a watch's period leaves a third of the term to spare.
constexpr os::Duration kRenewalPeriod = std::chrono::milliseconds(400);

// For the giver of a lease.
inline bool has_ended(os::Time until, os::Time now) { return until < now - protocol::kLeaseMargin; }

// For the reply to a request that was taken up at `asked`.
Lease lease_until(os::Time until, int64_t until_unix_ms, os::Time asked);
// For the sender of that request.
inline os::Time end_of(const Lease& lease, os::Time sent) {
  return sent + std::chrono::milliseconds(lease.left_ms());
}

// The marks for which a vouch that was right of `before` would be wrong after these writes.
std::set<MarkId> marks_to_recall(const Rows& before, const Table::Writes& writes);

}  // namespace tickrec::ledger
