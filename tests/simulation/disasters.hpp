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

 private:
  std::vector<os::Address> keepers();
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
