#pragma once

#include <array>
#include <deque>
#include <unordered_map>

#include "cache/database.hpp"
#include "gateway/index/likeness.hpp"

namespace tickrec::gateway {

// One bit of 64, for a quick way to rule out that something is on a recorder.
uint64_t bit_of(const Recorder& recorder);
uint64_t bits_of_holders(const Mark& mark);

// The marks, counted by their likeness. These are all that stays in memory of marks that are idle,
// and their number follows that of the sets of recorders that hold marks together.
class Groups {
 public:
  struct Group {
    Bytes likeness;  // Encoded. Empty if the number is not in use.
    uint64_t marks = 0;
    uint64_t holder_bits = 0;
    std::optional<MarkState> state;  // These four are those of each of its marks.
    bool is_purged = false;
    bool is_out_of_reach = false;
    bool is_unvouched = false;
    bool has_lost_copies = false;  // Its marks' rows still name them.
    bool is_unsaved = false;
  };

  // All three must outlive it.
  Groups(cache::Database& database, Fleet& fleet, const Outlook& outlook)
      : database_(database), fleet_(fleet), outlook_(outlook) {}

  // Counts a mark in the group of its likeness, and no longer in the one that it was in.
  GroupId join(const Mark& mark);
  void leave(GroupId id);

  // States are brought up to date only by refresh(), so that many changes cost one pass.
  void note_change_at(const Recorder& holder) { stale_recorders_[holder.id] = bit_of(holder); }
  void note_change_of_hearing() { is_hearing_stale_ = true; }
  void note_change_to_all() { is_all_stale_ = true; }
  void refresh();
  // Those that refresh() has looked at since the last call.
  std::vector<GroupId> take_refreshed();

  // Numbers are below this.
  size_t limit() const { return groups_.size(); }
  const Group& operator[](GroupId id) const { return groups_[id]; }
  Mark likeness(GroupId id) const;
  // Of those with a copy on `holder`, unless that is null.
  std::vector<GroupId> select(const LikenessTest& test, const Recorder* holder = nullptr) const;

  uint64_t marks() const { return marks_; }
  uint64_t count(MarkState state) const { return counts_.at(state); }
  uint64_t purged() const { return purged_; }
  uint64_t out_of_reach() const { return out_of_reach_; }

  // The fleet must have the recorders that it had when they were saved.
  void load();
  void save();
  void clear();

 private:
  void assess(Group& group);
  void count_in(const Group& group, uint64_t marks);
  void note_unsaved(GroupId id);

  cache::Database& database_;
  Fleet& fleet_;
  const Outlook& outlook_;
  std::deque<Group> groups_;
  std::unordered_map<BytesView, GroupId> by_likeness_;
  std::vector<GroupId> unused_;
  std::vector<GroupId> unsaved_;
  std::vector<bool> was_refreshed_;
  boost::container::flat_map<RecorderId, uint64_t> stale_recorders_;  // With their bits.
  bool is_hearing_stale_ = false;
  bool is_all_stale_ = false;
  uint64_t marks_ = 0;
  uint64_t purged_ = 0;
  uint64_t out_of_reach_ = 0;
  std::array<uint64_t, protocol::MarkSummary::State_ARRAYSIZE> counts_{};
};

}  // namespace tickrec::gateway
