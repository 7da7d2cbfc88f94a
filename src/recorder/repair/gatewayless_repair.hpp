#pragma once

#include <map>
#include <optional>
#include <set>

#include "recorder/repair/census.hpp"
#include "recorder/repair/repairer.hpp"

namespace tickrec::recorder {

// Unless a gateway says that no mark is short, this recorder counts the copies of its own holds. It
// takes those steps of the repair planner that fall to it: at once if it hears no gateway, and else
// for holds that stay short while no gateway has it copy anything.
class GatewaylessRepair {
 public:
  // `self` must outlive it. `count_here` gives its own answer to a census.
  GatewaylessRepair(os::Host& host, Store& store, const protocol::RecorderInfo& self,
                    Directory& directory, Repairer& repairer, unsigned copies,
                    Census::Count count_here);

  void hear_from_gateway(const protocol::Inventory::Reply& reply);
  // It has carried out a gateway's order to copy holds.
  void note_order() { last_order_ = host_.loop.now(); }

 private:
  os::Task<> run();
  bool has_alarm_within(os::Duration time) const;
  // For a mark that has been unsettled `since`.
  bool is_needed(os::Time since) const;
  os::Task<bool> may_lack_copies();
  os::Task<> count_and_repair();
  os::Task<> repair_session(Census& census, SessionId session);
  os::Task<> repair_mark(Census& census, MarkId mark, Census::Holds& holds, Census::Wish wish);
  os::Task<bool> has_counted_all(const Census& census, MarkId mark);
  os::Task<> take(const Census::Step& step, bool may_prove_spare, bool replaces_packs);

  os::Host& host_;
  Store& store_;
  const protocol::RecorderInfo& self_;
  Directory& directory_;
  Repairer& repairer_;
  const unsigned copies_;
  const Census::Count count_here_;
  os::Time needed_from_;  // Unless a gateway answers by then.
  os::Time counts_from_;  // Unless one says by then that no mark is short.
  os::Time last_order_ = os::Time::min();
  bool may_have_lost_its_own_ = true;  // It has started, and nobody has seen to what it lacks.
  std::optional<os::Time> old_disk_missed_by_;  // By gateways, if this is a new one.
  std::set<os::Address> partners_;  // Recorders that the directory has named as holders.
  Census::Sightings sightings_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
