#pragma once

#include <map>

#include "ledger/keeper/keeper.hpp"
#include "recorder/member/standing.hpp"

namespace tickrec::recorder {

// Founds a ledger if the recorders that this one knows all run this program and have none. Empty
// disks may have replaced a ledger's keepers, so it never does without the word of its witnesses,
// and of the recorders that its gateways name. Two ledgers that are founded apart become one when
// they meet.
//
// All recorders have the same witnesses, so in a large fleet only the seeds ask them (rule 37).
// That costs no safety, and no ledger could be founded without the seeds anyway.
class Founder {
 public:
  using Addresses = std::function<std::vector<os::Address>()>;
  struct Others {
    Addresses recorders;  // All that it knows of, with the seeds.
    // Those of them that take turns to found it. Nothing, if this one leaves it to others.
    std::function<std::optional<std::vector<os::Address>>()> founders;
    Addresses witnesses;  // Its seeds, and the keepers that it knew before it lost its disk.
    Addresses gateways;
  };

  // All of these must outlive it. `others` may name this recorder too.
  Founder(os::Host& host, const protocol::RecorderInfo& self, unsigned copies,
          const Standing& standing, ledger::Client& client, ledger::Keeper& keeper, Others others);

  // To a ledger that has just been founded or rebuilt here: enough to choose keepers from, and
  // those of `founders` whose turns come first, in case this one dies.
  os::Task<> invite_a_few(std::vector<os::Address> founders);

 private:
  struct Poll {
    ledger::FindLedger question;
    std::set<std::string> machines;  // These two are of those that answered, and this recorder.
    std::set<os::Address> addresses;
    std::set<os::Address> witnesses;  // Those of `addresses`.
    std::set<os::Address> asked;
    size_t silent = 0;
    // One runs an older program, or has a ledger and is fenced, or is a silent witness.
    bool must_wait = false;
  };
  struct Witnesses {
    std::set<os::Address> recorders;  // They may know of a ledger, so each must answer.
    bool are_all_named = true;        // No gateway is silent.
  };

  os::Task<> run();
  os::Task<> consider_founding(std::vector<os::Address> founders);
  os::Task<Witnesses> find_witnesses();
  os::Task<Poll> ask_all(std::set<os::Address> witnesses);
  os::Task<> ask(std::set<os::Address> recorders, const std::set<os::Address>& witnesses,
                 Poll& poll);
  void note_answer(const os::Address& from, bool is_witness,
                   os::Outcome<ledger::FindLedger::Reply>& reply, Poll& poll);
  os::Duration turn_among(const std::vector<os::Address>& recorders) const;
  bool is_its_turn(const std::vector<os::Address>& among) const;

  os::Host& host_;
  const protocol::RecorderInfo& self_;
  const unsigned copies_;
  const Standing& standing_;
  ledger::Client& client_;
  ledger::Keeper& keeper_;
  Others others_;
  os::Time wanted_since_;
  os::Time next_poll_ = os::Time::min();
  ledger::Lineage waited_for_;              // One that is not yet established.
  std::set<os::Address> silent_witnesses_;  // When they were last asked.
  std::set<os::Address> warned_of_;
  // Each gateway's last word, which stands while it is silent.
  std::map<os::Address, std::set<os::Address>> named_by_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
