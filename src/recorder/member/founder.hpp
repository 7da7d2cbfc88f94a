#pragma once

#include "ledger/keeper/keeper.hpp"
#include "recorder/member/standing.hpp"

namespace tickrec::recorder {

// Looks for the ledger among the recorders that this one knows, and founds it if they all run this
// program and have none. Empty disks may have replaced a ledger's keepers, so it never does without
// the word of its witnesses, and of the recorders that its gateways name. Two ledgers that are
// founded apart become one when they meet.
class Founder {
 public:
  using Addresses = std::function<std::vector<os::Address>()>;
  struct Others {
    Addresses recorders;  // All that it knows of, with the seeds.
    Addresses witnesses;  // Its seeds, and the keepers that it knew before it lost its disk.
    Addresses gateways;
  };

  // All of these must outlive it. `others` may name this recorder too.
  Founder(os::Host& host, const protocol::RecorderInfo& self, unsigned copies,
          const Standing& standing, ledger::Client& client, ledger::Keeper& keeper, Others others);

  // Of a ledger that has just been founded or rebuilt here.
  os::Task<> tell_all() { co_await ask_all({}); }

 private:
  struct Poll {
    std::set<std::string> machines;  // These two are of those that answered, and this recorder.
    std::set<os::Address> addresses;
    size_t silent = 0;
    // One runs an older program, or has a ledger and is fenced, or is a silent witness.
    bool must_wait = false;
  };
  struct Witnesses {
    std::set<os::Address> recorders;  // They may know of a ledger, so each must answer.
    bool are_all_named = true;        // No gateway is silent.
  };

  os::Task<> run();
  os::Task<> consider_founding();
  os::Task<Witnesses> find_witnesses();
  os::Task<Poll> ask_all(std::set<os::Address> witnesses);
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
  ledger::Lineage waited_for_;  // One that is not yet established.
  std::set<os::Address> warned_of_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
