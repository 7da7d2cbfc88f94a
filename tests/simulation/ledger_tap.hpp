#pragma once

#include "ledger/agreement.pb.h"
#include "ledger/state.pb.h"
#include "simulation/referee.hpp"

namespace tickrec::simulation {

// Judges what the ledger's keepers send each other, by rules 25 to 30. It has its own arithmetic,
// since the product's is on trial. The Wiretap feeds it.
class LedgerTap {
 public:
  using Call = sim::Wires::Request;

  LedgerTap(Studio& studio, Referee& referee) : studio_(studio), referee_(referee) {}

  void on_request(const Call& call);
  void on_reply(const Call& call, const ledger::Canvass& request,
                const ledger::Canvass::Reply& reply);
  void on_reply(const Call& call, const ledger::Submit& request);

 private:
  struct Proposal {
    ledger::Entry entry;
    ledger::Keepers voters;
    os::Time made;
    std::set<std::string> accepted_on;  // Machines. A leader's own vote is taken on trust.
  };

  void judge_early_purge(const Call& call, const ledger::PurgeEarly& early);
  void check_chosen(const ledger::Head& head);
  void check_quorum(const Proposal& proposal);
  void check_proposal(const Proposal& proposal, const ledger::Head& previous);
  void check_purge(const Proposal& proposal, const MarkId& mark);
  void check_enrolment(const MarkId& mark, const Bytes& row);
  void check_durable(const os::Address& keeper, const ledger::Canvass& request);
  // Null if it was never sent.
  const Proposal* before(const Proposal& proposal) const;

  Studio& studio_;
  Referee& referee_;
  std::map<Bytes, Proposal> proposals_;               // By hash.
  std::map<std::array<uint64_t, 3>, Bytes> chosen_;   // Hashes, by lineage and number.
  std::set<MarkId> crowded_out_;                      // By a new mark.
  std::set<MarkId> purged_;                           // By an entry that was chosen.
  std::set<Bytes> given_up_;                          // Recorders, by an operator.
  std::map<std::string, os::Time> new_hold_offered_;  // These two are the last, by machine.
  std::map<std::string, os::Time> purge_answered_;
  uint64_t votes_ = 0;
};

}  // namespace tickrec::simulation
