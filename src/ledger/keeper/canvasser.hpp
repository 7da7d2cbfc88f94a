#pragma once

#include <set>

#include "ledger/keeper/voter.hpp"
#include "ledger/keepers.hpp"

namespace tickrec::ledger {

// Puts one question to all the keepers until a quorum agrees, and notes what their replies tell.
class Canvasser {
 public:
  // All of these must outlive it.
  Canvasser(os::Host& host, const protocol::RecorderInfo& self, Replica& replica, Voter& voter,
            Client& client)
      : host_(host),
        self_(self),
        replica_(replica),
        voter_(voter),
        client_(client),
        calls_(host.loop) {}

  struct Result {
    bool agreed = false;
    std::string why_not;  // Empty if another leader or a later entry is the reason.
    Ballot highest_promise;
    std::optional<Vote> highest_vote;
    bool all_know_leases = true;  // These two are of those that agreed.
    os::Time others_leases_end = os::Time::min();
  };
  // The request's head and sender are filled in. `given_up` is as in Submit.
  os::Task<Result> canvass(Canvass request, std::vector<Bytes> given_up);

  // The earliest time there is, if that keeper has not agreed to anything.
  os::Time last_agreed(const Bytes& recorder_id) const;
  // What most of the keepers' calendars say now. Of two in the middle, the nearer to `expected`.
  int64_t agreed_unix_ms(int64_t expected) const;
  // The least of the keepers'.
  uint64_t room_bytes() const;
  // Whether every quorum has a keeper whose disk is full.
  bool needs_a_reserve() const;
  // With so little room, a keeper would soon make the ledger full, though most have far more.
  bool is_too_small(uint64_t room_bytes) const;
  bool is_too_small(const protocol::RecorderInfo& keeper) const;

 private:
  struct Round;
  struct Contact {
    os::Time heard;
    os::Time agreed = os::Time::min();
    int64_t unix_ms = 0;
    uint64_t room_bytes = 0;
    bool is_on_reserve = false;
  };

  os::Task<> ask(std::shared_ptr<Round> round, int seat);
  void note(const Canvass::Reply& reply);

  os::Host& host_;
  const protocol::RecorderInfo& self_;
  Replica& replica_;
  Voter& voter_;
  Client& client_;
  std::map<Bytes, Contact> contacts_;
  std::multiset<os::Address> unanswered_;
  os::Scope calls_;  // They outlast their rounds, so that slow keepers are heard too.
};

}  // namespace tickrec::ledger
