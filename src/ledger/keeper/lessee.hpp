#pragma once

#include <set>

#include "base/ids.hpp"
#include "ledger/keeper/voter.hpp"

namespace tickrec::ledger {

// Keeps up a keeper's lease from its leader, and tells the leader when recalls are done.
//
// Rule 38: while the lease lasts, the replica has every release and widening, but for those of the
// marks that are recalled.
class Lessee {
 public:
  struct Owner {
    std::function<void(const MarkId&)> on_recall;  // When one begins, and when it ends.
    // Whether some holder has yet to hear of the recall, and its lease yet to end.
    std::function<bool(const MarkId&)> is_vouched_for;
  };

  // All of these must outlive it.
  Lessee(os::Host& host, Replica& replica, const Voter& voter, Owner owner);
  void start() { tasks_.spawn(keep_renewing()); }
  void stop();
  // Before the replica's rows change other than by an entry.
  void give_up();
  // Some holder may have heard of a recall.
  void note_progress() { progressed_.notify(); }

  os::Time until() const { return until_; }
  int64_t until_unix_ms() const { return until_unix_ms_; }
  bool is_recalled(const MarkId& mark) const { return recalled_.contains(mark); }

 private:
  os::Task<> keep_renewing();
  os::Task<> renew(os::Address leader);
  void take(const RenewLease::Reply& grant, os::Time sent);

  os::Host& host_;
  Replica& replica_;
  const Voter& voter_;
  Owner owner_;
  RenewLease request_;  // With what it has last heard.
  uint64_t breaks_ = 0;
  os::Time until_ = os::Time::min();
  int64_t until_unix_ms_ = 0;
  std::set<MarkId> recalled_;
  os::Signal progressed_;
  os::Scope tasks_;
};

}  // namespace tickrec::ledger
