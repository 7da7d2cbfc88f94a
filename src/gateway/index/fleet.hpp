#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "os/loop.hpp"
#include "protocol/copies.hpp"

namespace tickrec::gateway {

using protocol::Goal;
using protocol::kCrowdedPercent;
using protocol::kRoomyPercent;
using protocol::kWindowsPercent;
using protocol::Presence;
using protocol::Spread;

// A session whose log is growing on a recorder.
struct Stream {
  os::Time grew;
  size_t map;  // The hash of its name.
};

// What came of calling a recorder that was missed.
enum class Echo : uint8_t {
  kUnasked,  // Since its last report.
  kAnswer,
  kRefusal,  // So its machine is still there.
  kNone,
};

// One may be on its way, the next has the reply that says "drain", and the third shows the effect.
constexpr uint64_t kReportsToClose = 3;

// What a gateway knows of one recorder.
struct Recorder : protocol::RecorderCondition {
  bool long_gone = false;       // For kLongSilence.
  bool retired = false;         // Its drain was finished, or an operator has given it up for lost.
  bool follows_ledger = false;  // If not, it has yet to report, or to be upgraded.
  bool fenced = false;          // It is a copy of another's folder (rule 30), and is not up.
  bool is_delegated = false;    // Since it started, some report has come through a delegate.
  bool is_in_outage = false;    // It is silent, and so were too many others to have been destroyed.
  bool orders_proofs = false;   // If not, it is older.
  Echo echo = Echo::kUnasked;
  os::Time drain_heard_of;
  uint64_t drain_version = 0;  // The ledger has had it draining ever since.
  os::Time last_up;
  os::Time last_heard;
  os::Duration slowed_by{};  // How much longer than kHeartbeat it takes between reports.

  // Our place in its inventories.
  uint64_t boot = 0;
  uint64_t sequence = 0;
  // Its next inventory is written after this, since it first waits for the reply to the last.
  std::optional<os::Time> writes_after;
  uint32_t listing = 0;  // Its newest full listing, by a number that no other has. 0 if none.
  uint32_t oldest_listing = 0;  // A copy that was last named by an earlier one is gone.
  bool is_recalled = false;     // All this is from the saved index, and it has yet to resume.
  bool listed = false;          // The newest listing is complete.
  uint64_t ticket = 0;          // That of its newest complete report: see ReportNow.
  uint64_t reports = 0;         // Counts the inventories after which it had nothing more to say.
  uint64_t closed_at = 0;       // While it drains: the report that will show the last that it took.
  uint64_t current_at = 0;      // The first report that is from after this gateway was last paused.
  uint64_t losses_at_report = 0;  // How many recorders had been lost by its newest report.

  // How many revocations were in the newest reply, and in the one before, which it must have had.
  size_t revocations_sent = 0;
  size_t revocations_known = 0;

  std::set<MarkId> unaware;  // Marks of which it has a hold that a tombstone has ended.
  boost::container::flat_map<SessionId, Stream> streams;  // All are read several times a second.

  void end_idle_streams(os::Time now);

  bool has_reported() const { return listing > 0 && !is_recalled; }
  bool stands_by(uint32_t some_listing) const {
    return listing > 0 && some_listing >= oldest_listing;
  }

  // It is silent, and an operator has said that it need not come back.
  bool is_given_up() const { return retired && !up(); }
  // It has been told to drain, takes nothing new, and has reported the last that it took.
  bool closed() const { return draining && reports >= closed_at; }
};

// The recorders. A pointer to one stays valid until the next wait, or while it has copies.
class Fleet {
 public:
  using ByZone = std::map<std::string, std::set<RecorderId>>;

  explicit Fleet(const os::Loop& clock) : clock_(clock) {}

  // Adds the recorder, as silent, if it is new.
  Recorder& expect(const protocol::RecorderInfo& info);
  Recorder* find(const RecorderId& id);
  const Recorder* find(const RecorderId& id) const;
  void erase(const RecorderId& id);
  // Changes a recorder. Its presence, zone and all that bears on usable() change only through this.
  template <typename Change>
  void update(Recorder& recorder, Change change) {
    const bool was_usable = recorder.usable();
    count(recorder, false);
    change();
    count(recorder, true);
    if (was_usable == recorder.usable()) return;
    const auto place = ring_.begin() + position(recorder.id);
    was_usable ? ring_.erase(place) : ring_.insert(place, &recorder);
  }
  void describe(Recorder& recorder, const protocol::RecorderInfo& info,
                const protocol::Usage& usage);

  std::map<RecorderId, Recorder>& all() { return recorders_; }
  const std::map<RecorderId, Recorder>& all() const { return recorders_; }
  // These two leave out the fenced.
  unsigned size() const { return recorders_.size() - fenced_; }
  unsigned silent() const { return size() - up_; }
  // Those, and the ones that have not reported since this gateway was paused.
  unsigned unheard() const;
  // What each has said so far may be old, and so may a report that was waiting meanwhile.
  void note_pause();
  os::Time paused_at() const { return paused_at_; }
  // When a recorder was last asked for a window that is larger than any before, and crowds it.
  os::Time outsized_at() const { return outsized_at_; }
  // Whether every recorder is up, and has not restarted since `time`. None can then have been wiped
  // or given an old disk since.
  bool all_running_since(os::Time time) const;
  // How often they should report with no news, and at most with some. Both grow with the fleet, so
  // that the reports which a gateway gets each second do not.
  std::chrono::seconds heartbeat() const;
  std::chrono::milliseconds news_gap() const;
  // How long to gather changes for the ledger, whose leader has more to do in a larger fleet.
  os::Duration batch_time() const;
  // The next by id until they span `machines`, and one from each other zone, whether up or not.
  std::vector<const Recorder*> neighbours_of(const Recorder& recorder, size_t machines) const;
  // With their recorders, up or not, leaving out those that are draining.
  const ByZone& known_zones() const { return known_by_zone_; }
  // How many of those have a name.
  size_t named_zones() const { return known_by_zone_.size() - known_by_zone_.count(""); }
  bool knows_all_zones(unsigned copies) const;

  // The usable recorders in order of id, which is random and the same on every gateway.
  const std::vector<const Recorder*>& ring() const { return ring_; }
  // Where `id` is on the ring, or would be.
  size_t position(const RecorderId& id) const;
  // How many zones have a usable recorder.
  size_t zones() const { return usable_by_zone_.size(); }

 private:
  // Puts it into the totals that it belongs in, or takes it out of them.
  void count(const Recorder& recorder, bool in);

  const os::Loop& clock_;
  std::map<RecorderId, Recorder> recorders_;
  std::vector<const Recorder*> ring_;
  ByZone usable_by_zone_;
  ByZone known_by_zone_;
  size_t up_ = 0;
  size_t fenced_ = 0;
  os::Time paused_at_ = os::Time::min();
  os::Time outsized_at_ = os::Time::min();
};

}  // namespace tickrec::gateway
