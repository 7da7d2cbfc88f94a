#pragma once

#include "ledger/recovery.hpp"
#include "simulation/engineer.hpp"
#include "simulation/triager.hpp"

namespace tickrec::simulation {

// Events that strike a calm studio, each with what must hold after it. Those that need the
// cluster's key go beyond what the Saboteur may do, so they come last in a run.
class Disasters {
 public:
  Disasters(Studio& studio, Referee& referee, Engineer& engineer, Triager& triager);

  // Changes to `mark` go on within 2 s, and another machine takes the seat.
  void lose_the_leader(const MarkId& mark);
  // All but three machines stop, with every gateway. A press is still saved, and re-runs (rule 24).
  void lose_the_quorum(Room& room);
  // Every folder wakes at another address. Marks re-run there, and one command makes it count.
  void move_the_cluster();
  // Most disks are destroyed, and the ledger is rebuilt. Marks that have a copy left re-run, the
  // rest are listed as lost, and no edit is lost.
  void lose_most_disks();
  // The same for just the keepers' disks. The edits come back from a gateway.
  void lose_every_keeper();
  // Empty recorders and a gateway are started with the live settings. Rooms open and press
  // `meanwhile`. None of the three takes a copy, and the gateway does not purge `mark` (rule 30).
  void hold_a_drill(const MarkId& mark, const std::function<void()>& meanwhile);
  // A mark is purged, the ledger forgets that, and a holder's backup is restored. It stays
  // released.
  void forget_a_purge();

 private:
  std::vector<os::Address> keepers();
  os::Outcome<protocol::DescribeMark::Reply> describe(const MarkId& mark,
                                                      const os::Address& gateway);
  std::set<HoldId> holds_listed_on(const std::set<std::string>& machines);
  bool purge(const MarkId& mark, const os::Address& gateway);
  void rebuild(const std::vector<os::Address>& seeds);
  void watch_first_reports();
  void require_rerun(const MarkId& mark, std::string_view when);

  Studio& studio_;
  sim::Universe& universe_;
  Referee& referee_;
  Engineer& engineer_;
  Triager& triager_;
  sim::Process owner_;
  const ledger::KeyHolder key_holder_;
};

}  // namespace tickrec::simulation
