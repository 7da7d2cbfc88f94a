#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "gateway/index/fleet.hpp"
#include "gateway/index/marks.hpp"
#include "gateway/index/sessions.hpp"
#include "os/signal.hpp"
#include "protocol/cluster_facts.hpp"
#include "protocol/recent_tombstones.hpp"

namespace tickrec::gateway {

using protocol::kCluster;
using protocol::kDrainingKey;

// All that a gateway has heard from the recorders. It is only a cache: their inventories rebuild
// it, and each costs time in proportion to what it names.
class Index {
 public:
  // Called after each change. They must not change the index.
  struct Watchers {
    std::function<void(const Mark&)> mark_changed = [](const Mark&) {};
    std::function<void(const RecorderId&, const SessionId&, const Loss&)> history_lost =
        [](const RecorderId&, const SessionId&, const Loss&) {};
    std::function<void(const std::string& token_id)> token_revoked = [](const std::string&) {};
  };

  Index(os::Loop& loop, unsigned copies,
        os::Duration tombstone_recency = protocol::kTombstoneRecency);
  Watchers watchers;

  // `caught_up` says whether this gateway has heard enough to vouch for the releases it names.
  protocol::Inventory::Reply hear(const protocol::Inventory& inventory, bool caught_up);
  // A recorder that is known to exist, and counts as silent until it reports.
  void expect(const protocol::RecorderInfo& recorder);
  // Records that this gateway has just had stored, or a peer has named, so that its next answer
  // shows them.
  void learn(const protocol::Append& records);
  void revoke(const std::string& token_id);
  // Notices silence. Call it at least once a second. Time in which this gateway was `behind` counts
  // as nobody's silence.
  void check_presence(bool behind = false);
  os::Time presence_checked_at() const { return last_check_; }

  // A new gateway may hear a recorder that missed a release, and none that has the tombstone. So it
  // shows a mark only if it knows all earlier releases, saw the mark being made, or is told by a
  // peer that one of the holders has missed none. Repair does not wait for that.
  bool vouches_for(const Mark& mark) const;
  bool vouches_for(const Recorder& recorder) const;
  bool knows_releases() const { return knows_releases_; }
  void set_knows_releases() { knows_releases_ = true; }
  void take_word_for(const RecorderId& id);

  // False if it is silent, and may hold an acknowledged mark that this gateway has never heard of.
  bool knows_marks_of(const Recorder& recorder) const;
  // Whether it may have been started in the place of another, and without what that knew.
  bool may_have_new_disk(const Recorder& recorder) const;
  // The winning fact of its kDrainingKey, or null, and the value of that.
  const format::Fact* drain_fact(const RecorderId& id) const;
  std::string_view drain_state(const RecorderId& id) const;
  // The values that kForgottenKey should be given, by recorder, and has not yet.
  std::map<RecorderId, std::string> unstored_forgettings() const;
  // Whether a recorder may have a tombstone that the index does not. OldReleases and
  // TombstoneSweeper then read the recorders' disks, and say what they find.
  bool has_old_tombstones() const { return has_heard_of_archive_ || marks_.has_forgotten(); }
  void learn_archived(const std::vector<format::Tombstone>& tombstones);
  void settle_doubts(uint64_t until);
  void set_heard_enough() { marks_.set_heard_enough(); }
  void set_forgotten_releases(uint64_t count) { marks_.set_forgotten_releases(count); }
  os::Duration tombstone_recency() const { return tombstone_recency_; }

  // How many machines each recorder names as its neighbours. All but one of `copies` may come back
  // with empty disks, and name nobody.
  size_t machines_named() const { return 2 * copies_ - 1; }
  unsigned copies() const { return copies_; }
  Goal goal() const { return {copies_, std::min<size_t>(copies_, fleet_.zones())}; }
  const Fleet& fleet() const { return fleet_; }
  const Marks& marks() const { return marks_; }
  const Sessions& sessions() const { return sessions_; }
  const std::set<std::string>& revoked_tokens() const { return revoked_tokens_; }
  // Notified when a mark changes.
  os::Signal& changed() { return changed_; }

 private:
  void apply(Recorder& recorder, const protocol::Inventory& inventory);
  void set_presence(Recorder& recorder, Presence presence);
  void drop_unlisted(Recorder& recorder);
  void write_off(const Recorder& recorder, const SessionId& session, Loss::Worth worth) const;
  void write_off(const Recorder& recorder, Loss::Worth worth) const;
  void forget_departed();
  bool is_lasting(const RecorderId& id, const format::Fact& stored_drain) const;
  void apply_drain_state(Recorder& recorder);
  bool is_only_hearsay(const Recorder& recorder) const;
  bool is_last_hope(const Recorder& recorder) const;
  void apply_cluster_facts();
  void settle();

  os::Loop& loop_;
  unsigned copies_;
  os::Duration tombstone_recency_;
  Fleet fleet_;
  Marks marks_;
  Sessions sessions_;
  std::set<std::string> revoked_tokens_;
  std::set<std::string> forgotten_;  // Ids in hex, by the cluster's facts.
  // By this gateway, each with the value for its fact, until there is one.
  std::map<RecorderId, std::string> just_forgotten_;
  std::set<std::string> successors_;  // Ids in hex, that have taken a forgotten one's address.
  bool knows_releases_ = false;
  uint64_t losses_ = 0;  // Recorders that were forgotten without having been drained.
  bool has_heard_of_archive_ = false;
  os::Time last_check_;
  os::Time all_up_since_ = os::kNever;  // At that check.
  os::Signal changed_;
};

}  // namespace tickrec::gateway
