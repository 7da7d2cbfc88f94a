#pragma once

#include "simulation/autopsy.hpp"
#include "simulation/engineer.hpp"

namespace tickrec::simulation {

// Once the faults have been over for a minute: every promise is kept, repair is done, and what the
// gateways say is what the disks have.
class Audit {
 public:
  Audit(Studio& studio, Referee& referee, Engineer& engineer)
      : studio_(studio), referee_(referee), engineer_(engineer) {}

  void check_rooms();
  // It is saved within a second, or refused within that time because no three machines have room.
  void check_a_press(Room& room, os::Duration refusal_time);
  void check_marks();
  // All that is listed can be restored. If `complete`, all that was logged must be listed too.
  void check_history(bool complete);

 private:
  void check_without_gateways(const MarkId& mark, const Promise& promise);
  unsigned zones_for_repair() const;
  void check_copies();
  void check_ballast();
  void check_releases();
  void check_list(const os::Address& gateway);
  void check_listed(const os::Address& gateway, const protocol::MarkSummary& summary);
  void check_keepers(const std::set<os::Address>& keepers);
  void check_usage();
  void check_wait(const os::Address& gateway, const protocol::RecorderInfo& awaited);
  bool had_the_last_of_a_failed_press(const os::Address& gateway, const RecorderId& recorder);
  void check_no_gap(const FakeRoom& room, const std::vector<StepRange>& kept);
  std::vector<StepRange> kept_steps(const FakeRoom& room);
  std::set<os::Address> recorders_where(const std::function<bool(const Remains&)>& test) const;
  std::set<os::Address> live_holders(const MarkId& mark);
  bool repair_had_room() const;

  Studio& studio_;
  Referee& referee_;
  Engineer& engineer_;
  std::map<os::Address, Remains> disks_;
};

}  // namespace tickrec::simulation
