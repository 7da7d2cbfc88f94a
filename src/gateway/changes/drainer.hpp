#pragma once

#include "gateway/changes/proposer.hpp"
#include "gateway/index/readiness.hpp"
#include "gateway/repair/repairer.hpp"

namespace tickrec::gateway {

// Begins, watches and undoes drains. With no command waiting, it also tells the ledger what later
// gateways cannot see for themselves: that a drain is done, and what a silent member may hide.
class Drainer {
 public:
  Drainer(os::Host& host, const Index& index, const Readiness& readiness, Proposer& proposer,
          const Repairer& repairer);

  os::Task<protocol::Drain::Reply> drain(Receipt receipt, protocol::Drain request);

 private:
  // True if the ledger took a change, and the index has it.
  os::Task<bool> change_state(Receipt receipt, RecorderId id, protocol::Drain request);
  // Nothing, if it stays as it is. Throws kRefused.
  std::optional<ledger::MemberRow::State> state_after(const RecorderId& id,
                                                      protocol::Drain::Change change) const;
  os::Task<> tell_of_its_state(RecorderId id);
  protocol::Drain::Reply progress_of(const RecorderId& id) const;
  // False if the ledger did not take it.
  os::Task<bool> finish(RecorderId id);
  ledger::NoteSilence unnoted_silence() const;
  os::Task<> keep_noting();

  os::Host& host_;
  const Index& index_;
  const Readiness& readiness_;
  Proposer& proposer_;
  const Repairer& repairer_;
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
