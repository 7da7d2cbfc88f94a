#pragma once

#include "ledger/keeper/replica.hpp"
#include "ledger/leases.hpp"

namespace tickrec::ledger {

// Answers leaders and would-be leaders: the acceptor of Paxos. A promise covers all later entries.
class Voter {
 public:
  // All of these must outlive it.
  Voter(os::Loop& loop, const protocol::RecorderInfo& self, Space& space, Storage& storage,
        Replica& replica, Client& client)
      : loop_(loop),
        self_(self),
        space_(space),
        storage_(storage),
        replica_(replica),
        client_(client) {}

  // Throws if the disk fails.
  os::Task<Canvass::Reply> answer(Canvass request);

  // When it last heard a leader that still has a seat.
  os::Time leader_heard() const;
  // That leader's address, if this was just now. Otherwise it is empty.
  os::Address leader() const;
  bool last_followed(const protocol::RecorderInfo& keeper) const {
    return leader_.id() == keeper.id();
  }
  Whereabouts whereabouts() const;
  // Notified when it follows another leader than before.
  os::Signal& new_leader() { return new_leader_; }

 private:
  os::Task<> draw_level(const Canvass& request);
  bool may_agree(const Canvass& request) const;
  os::Time end_of_leases(uint64_t but_for_lessor) const;
  void follow(const Canvass& request);

  os::Loop& loop_;
  const protocol::RecorderInfo& self_;
  Space& space_;
  Storage& storage_;
  Replica& replica_;
  Client& client_;
  protocol::RecorderInfo leader_;
  os::Time leader_heard_ = os::Time::min();
  os::Signal new_leader_{loop_};
  // When the leases that it has agreed to end, by their lessors. Under 0 are those from before it
  // started, which its disk need not know of.
  std::map<uint64_t, os::Time> leases_end_{{0, loop_.now() + kLeaseWait}};
};

}  // namespace tickrec::ledger
