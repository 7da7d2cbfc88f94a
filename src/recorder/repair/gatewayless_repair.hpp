#pragma once

#include <map>
#include <optional>
#include <set>

#include "recorder/repair/repairer.hpp"

namespace tickrec::recorder {

// While this recorder hears no gateway, it counts the copies of its own holds, and
// replaces those that are lost. It only adds copies. Gateways drop spare holds when they are back.
class GatewaylessRepair {
 public:
  // `self` must outlive it.
  GatewaylessRepair(os::Host& host, Store& store, const protocol::RecorderInfo& self,
                    Directory& directory, Repairer& repairer, unsigned copies);

  void hear_from_gateway(const protocol::Inventory::Reply& reply);

 private:
  struct Lack {
    HoldId hold;
    std::vector<protocol::RecorderInfo> holders;  // With this recorder, if its disk works.
    os::Time since;
  };
  using LacksByMark = std::map<MarkId, std::vector<Lack>>;
  // Marks of one session share most of their bytes, so they go to the same recorders.
  using Lacks = std::map<SessionId, LacksByMark>;

  os::Task<> run();
  bool has_alarm_within(os::Duration time) const;
  bool is_needed() const { return host_.loop.now() >= needed_from_; }
  os::Task<bool> may_lack_copies();
  os::Task<Lacks> take_count();
  os::Task<> count_batch(std::vector<HoldId> ids, Lacks& lacks);
  os::Task<> make_good(const LacksByMark& lacks);
  bool is_due(const Lack& lack, const MarkId& mark) const;
  os::Task<bool> is_worth_copying(MarkId mark);
  os::Task<> add_copy(const Lack& lack, std::vector<protocol::RecorderInfo> targets);

  os::Host& host_;
  Store& store_;
  const protocol::RecorderInfo& self_;
  Directory& directory_;
  Repairer& repairer_;
  const unsigned copies_;
  os::Time needed_from_;
  bool may_have_lost_its_own_ = true;  // It has started, and nobody has seen to what it lacks.
  std::optional<os::Time> old_disk_missed_by_;  // By gateways, if this is a new one.
  std::set<os::Address> partners_;  // Recorders that the directory has named as holders.
  std::set<os::Address> asked_;     // These two are of the latest count.
  std::set<os::Address> answering_;
  std::map<HoldId, os::Time> lacking_since_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
