#pragma once

#include <map>
#include <set>

#include "base/ids.hpp"
#include "ledger/agreement.pb.h"
#include "os/host.hpp"
#include "os/signal.hpp"

namespace tickrec::ledger {

// Gives a leader's leases to keepers, and recalls marks from them. docs/internals/leases.md
// describes the whole.
//
// Rule 38: no entry releases or widens a mark while any holder may vouch for it. The leader asks
// recall() before it proposes one. It keeps this through all its ballots, in memory only.
class Lessor {
 public:
  using Marks = std::set<MarkId>;

  // `cleared` is notified when a keeper's word has ended a recall's wait.
  Lessor(os::Host& host, os::Signal& cleared)
      : loop_(host.loop), id_(host.random() | 1U), cleared_(cleared), news_(host.loop) {}

  uint64_t id() const { return id_; }
  // Another leader's leases may last until then.
  void wait_out(os::Time end) { others_end_ = std::max(others_end_, end); }
  // It gives none of its own until then, or leaders who took turns would hold releases up for ever.
  bool has_waited() const { return loop_.now() >= others_end_; }
  os::Time end_of_wait() const { return has_waited() ? os::kNever : others_end_; }

  // A quorum has agreed to a round that grants, and no entry is under way. `head` must be one that
  // was chosen under the round's ballot.
  void note_round(os::Time began, int64_t began_unix_ms, const Head& head);
  // After a round has failed.
  void end_tenure() { tenure_ends_ = os::Time::min(); }

  // Has holders stop vouching for it. Returns whether they all have. Ask again until they have.
  bool recall(const MarkId& mark);
  // An entry has dealt with these. Call it before the next note_round().
  void end_recalls(const Marks& marks);

  // Throws kInvalid for a malformed id.
  os::Task<RenewLease::Reply> answer(RenewLease request);

 private:
  struct Recall {
    uint64_t number = 0;
    os::Time made;
    os::Time wanted;
  };
  struct Lessee {
    os::Time until;
    uint64_t heard = 0;
    Marks still_vouched;
  };

  bool is_clear(const MarkId& mark, const Recall& recall) const;
  size_t count_clear() const;
  void hear(const RenewLease& request);

  os::Loop& loop_;
  const uint64_t id_;
  os::Signal& cleared_;
  os::Time others_end_ = os::Time::min();
  os::Time tenure_ends_ = os::Time::min();
  int64_t tenure_ends_unix_ms_ = 0;
  Lineage lineage_;
  uint64_t entry_ = 0;
  uint64_t recalls_made_ = 0;
  std::map<MarkId, Recall> recalls_;
  std::map<uint64_t, Lessee> lessees_;
  os::Signal news_;
};

}  // namespace tickrec::ledger
