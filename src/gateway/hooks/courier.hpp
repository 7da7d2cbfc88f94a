#pragma once

#include <set>

#include "gateway/changes/admitter.hpp"
#include "gateway/hooks/sender.hpp"

namespace tickrec::gateway {

// Delivers the events that wait in the ledger. Gateways take turns at each hook, and an event is
// erased only once its receiver has taken it. So it may be killed anywhere, and then some events
// are sent again. While nothing waits, it makes no calls.
class Courier {
 public:
  Courier(os::Host& host, const Index& index, Proposer& proposer, Admitter& admitter,
          const Sender& sender);

 private:
  os::Task<> keep_watching();
  bool is_due(const protocol::HookState& hook) const;
  os::Task<> take_turn(Bytes hook, bool is_retry);
  os::Task<> deliver_all(Bytes hook);
  os::Task<ledger::Deliver> send_batch(Bytes hook, ledger::Deliveries batch);
  ledger::Deliver turn_at(const Bytes& hook) const;
  os::Task<ledger::Deliveries> tell_ledger(ledger::Deliver news);

  os::Host& host_;
  const Index& index_;
  Proposer& proposer_;
  Admitter& admitter_;
  const Sender& sender_;
  const uint64_t id_;
  const os::Duration deference_;  // To the gateway whose turn it should be.
  std::set<Bytes> at_work_;       // The hooks at which it has a turn, or has asked for one.
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
