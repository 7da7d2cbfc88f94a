#pragma once

#include <map>
#include <optional>
#include <set>

#include "recorder/repair/census.hpp"
#include "recorder/repair/repairer.hpp"

namespace tickrec::recorder {

// While this recorder hears no gateway, it counts the copies of its own holds, and takes those
// steps of the repair planner that fall to it.
class GatewaylessRepair {
 public:
  // `self` must outlive it. `count_here` gives its own answer to a census.
  GatewaylessRepair(os::Host& host, Store& store, const protocol::RecorderInfo& self,
                    Directory& directory, Repairer& repairer, unsigned copies,
                    Census::Count count_here);

  void hear_from_gateway(const protocol::Inventory::Reply& reply);

 private:
  os::Task<> run();
  bool has_alarm_within(os::Duration time) const;
  bool is_needed() const { return host_.loop.now() >= needed_from_; }
  os::Task<bool> may_lack_copies();
  os::Task<> count_and_repair();
  os::Task<> repair_session(Census& census, SessionId session);
  os::Task<> repair_mark(Census& census, MarkId mark, Census::Holds& holds, Census::Wish wish);
  os::Task<bool> has_counted_all(const Census& census, MarkId mark);
  os::Task<> take(const Census::Step& step, bool may_prove_spare);

  os::Host& host_;
  Store& store_;
  const protocol::RecorderInfo& self_;
  Directory& directory_;
  Repairer& repairer_;
  const unsigned copies_;
  const Census::Count count_here_;
  os::Time needed_from_;
  bool may_have_lost_its_own_ = true;  // It has started, and nobody has seen to what it lacks.
  std::optional<os::Time> old_disk_missed_by_;  // By gateways, if this is a new one.
  std::set<os::Address> partners_;  // Recorders that the directory has named as holders.
  Census::Sightings sightings_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
