#pragma once

#include "gateway/changes/proposer.hpp"
#include "gateway/index/readiness.hpp"

namespace tickrec::gateway {

// A gateway's part in admission (rule 30). It ends the cluster's set-up at the first mark, with all
// the servers that it knows of. After that it counts no recorder that has yet to be admitted, and
// releases nothing unless it has been admitted itself.
class Admitter {
 public:
  // The gateways that are up, this one first.
  using Gateways = std::function<std::vector<os::Address>()>;

  // `configured` are gateways that may not have started yet.
  Admitter(os::Host& host, const Index& index, const Readiness& readiness, Proposer& proposer,
           Gateways gateways, std::vector<os::Address> configured);

  // The same inventory as that of a recorder that waits, if it has yet to hear that it must.
  std::optional<protocol::Inventory> amend(const protocol::Inventory& inventory) const;
  // Tells such a recorder so, and compares ledgers with one that has joined another.
  void put_right(const protocol::Inventory& inventory);
  // Takes out of a reply's neighbours those that may turn out to wait. They would be named to later
  // gateways, which would miss them once their drill is over.
  void omit_strangers(protocol::Inventory::Reply& reply) const;
  // As in Inventory.Reply.
  uint64_t admitted_to(const protocol::Inventory& inventory) const;

  // Throws kRefused if this gateway may be a drill's, and kUnavailable if it cannot tell.
  os::Task<> require_admitted();
  bool knows_it_is_admitted() const { return is_admitted(gateways_().front()); }
  os::Task<ledger::AdmitServer::Reply> admit_self(protocol::Caller caller);
  void name_waiting(protocol::GetStatus::Reply& status) const;

 private:
  bool is_in_use() const { return proposer_.feed().keepers().in_use(); }
  bool is_admitted(const os::Address& address) const { return index_.admitted().contains(address); }
  bool must_wait(const protocol::Inventory& inventory) const;
  os::Task<> keep_setting_up();
  ledger::Admit set_up_so_far() const;

  os::Host& host_;
  const Index& index_;
  const Readiness& readiness_;
  Proposer& proposer_;
  Gateways gateways_;
  const std::vector<os::Address> configured_;
  os::Time first_mark_seen_ = os::kNever;
  bool has_heard_member_ = false;
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
