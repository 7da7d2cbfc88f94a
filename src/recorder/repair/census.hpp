#pragma once

#include <map>
#include <set>

#include "os/host.hpp"
#include "protocol/repair_planner.hpp"
#include "recorder/store/holds.hpp"

namespace tickrec::recorder {

// One count of the copies of this recorder's holds. It is to the repair planner what a gateway's
// index is.
class Census {
 public:
  using Recorder = protocol::RecorderCondition;
  using Step = protocol::RepairStep<Recorder>;
  using Wish = protocol::Wish<Recorder>;
  using Count = std::function<os::Task<protocol::WhichHolds::Reply>(protocol::WhichHolds)>;

  struct Hold : protocol::Replicated<Recorder> {
    HoldId id;
    MarkId mark;
    std::map<Bytes, std::vector<protocol::Copy<Recorder>>> notes;  // That cover it, by store.
    format::Hold::Purpose purpose = format::Hold::WINDOW;
    uint64_t bytes = 0;
  };
  using Holds = std::vector<Hold>;  // Of one mark.
  // Since when every count has found a hold short of copies, or else with a spare one.
  struct Sighting {
    os::Time since;
    bool is_short;
  };
  // What one count leaves to the next.
  struct Sightings {
    // Rule 50: a count stops once it has found this many, which take about 25 MB.
    size_t most = 40'000;
    std::map<HoldId, Sighting> holds;
    // Counts begin at this place among the holds. It moves on past those that stay unsettled.
    size_t first = 0;
    os::Time first_since = os::kNever;

    bool empty() const { return holds.empty(); }
    void clear() { *this = {.most = most}; }
  };

  Census(os::Host& host, std::set<os::Address> others, unsigned copies)
      : began(host.loop.now()), asked(std::move(others)), host_(host), copies_(copies) {}

  // Asks the others, and brings `sightings` up to date.
  os::Task<> take(const recorder::Holds& here, const Count& count_here, Sightings& sightings);

  Wish wish_for(const SessionId& session) const;
  std::optional<Step> plan(const Holds& holds, const Wish& wish) const;
  // The step has been taken.
  void note(const Step& step, Holds& holds);

  const Recorder* self() const { return self_; }
  const std::vector<const Recorder*>& ring() const { return ring_; }
  size_t silent() const { return silent_.size(); }
  bool has_heard_half() const { return 2 * silent() <= asked.size() + 1; }
  bool all_running_since(os::Time time) const;

  const os::Time began;
  const std::set<os::Address> asked;
  // The holds that have too few copies or too many.
  std::map<SessionId, std::map<MarkId, Holds>> unsettled;

 private:
  using Counted = std::map<HoldId, Hold>;

  os::Task<> ask_others(const protocol::WhichHolds& question, Counted& counted);
  Recorder& hear(const protocol::WhichHolds::Reply& reply, Counted& counted);
  protocol::Goal goal() const { return {copies_, std::min<size_t>(copies_, zones_.size())}; }

  os::Host& host_;
  const unsigned copies_;
  std::map<RecorderId, Recorder> recorders_;  // Those that have answered.
  const Recorder* self_ = nullptr;
  std::vector<const Recorder*> ring_;
  std::set<std::string> zones_;  // Of the ring.
  std::set<os::Address> silent_;
};

}  // namespace tickrec::recorder
