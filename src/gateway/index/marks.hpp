#pragma once

#include <array>
#include <deque>
#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "gateway/index/mark.hpp"

namespace tickrec::gateway {

// The same for texts that differ only in case, or in how their accents are encoded.
std::string fold_case(std::string text);

// Which recorders have which holds, tombstones and facts. A tombstone is forgotten once it is no
// longer recent and has nothing left to end, and a released mark with it. So a pointer to a mark is
// valid only until the next wait. Changes come in batches, each ended by settle().
class Marks {
 public:
  // The end of a list that only grows, in which readers keep their places by position.
  struct Log {
    uint64_t first = 0;
    std::deque<MarkId> ids;

    uint64_t end() const { return first + ids.size(); }
    const MarkId& at(uint64_t position) const { return ids.at(position - first); }
    void pop() {
      ids.pop_front();
      ++first;
    }
  };

  Marks(const os::Loop& clock, unsigned copies, os::Duration tombstone_recency)
      : clock_(clock), copies_(copies), tombstone_recency_(tombstone_recency) {}

  void put(Recorder& recorder, const protocol::HoldEntry& entry);
  void drop(Recorder& recorder, const HoldId& hold);
  // `recorder` is null for one that this gateway knows to be stored, but not where.
  void put(Recorder* recorder, const format::Tombstone& tombstone);
  void put(Recorder* recorder, const format::Fact& fact);
  void put_archived(const format::Tombstone& tombstone);
  // Drops what the recorder's newest listing has not named.
  void drop_unlisted(Recorder& recorder);
  // Its copies now count for more or less than they did.
  void reassess(const Recorder& recorder);
  void vouch_for(const MarkId& id) { by_id_.at(id)->vouched = true; }
  void set_in_touch(Recorder& recorder, bool in_touch);
  // Enough recorders have said what they know of the doubts before this position.
  void settle_doubts(uint64_t until);
  // Nearly all recorders have been heard at once. Marks that are known by now have been in force.
  void set_heard_enough() { heard_enough_ = true; }
  void set_forgotten_releases(uint64_t count) { forgotten_releases_ = count; }
  void forget_old();
  // Brings the changed marks' states up to date, and returns those marks.
  std::vector<Mark*> settle(bool all_heard, bool has_old_tombstones);

  // The tombstones for holds that the recorder still has, up to `limit`.
  std::vector<format::Tombstone> missed_by(Recorder& recorder, size_t limit) const;

  const Mark* find(const MarkId& id) const;
  const std::map<MarkId, Mark>& all() const { return marks_; }
  // The same. A walk through these need not wait for one mark's memory to find the next.
  const std::vector<Mark*>& unordered() const { return unordered_; }
  // Those that a list shows by default, which is all with a state but RELEASED. Oldest first.
  using ByAge = std::map<std::pair<int64_t, MarkId>, const Mark*>;
  const ByAge& by_age() const { return by_age_; }
  using BySession = std::map<SessionId, std::set<const Mark*>>;
  const BySession& by_session() const { return by_session_; }
  // In the order in which their releases were heard of, but for those read from archives. Some
  // may have been forgotten.
  const Log& released() const { return released_; }
  const Log& doubts() const { return doubts_; }
  bool heard_enough() const { return heard_enough_; }
  bool has_forgotten() const { return has_forgotten_; }
  // As of the last sweep, and kept roughly up to date since. count() leaves them out.
  uint64_t forgotten_releases() const { return forgotten_releases_; }
  uint64_t count(MarkState state) const { return counts_.at(state); }

 private:
  Mark& change(const MarkId& id, Recorder* recorder);
  void describe(Mark& mark, const format::Hold& hold);
  void put_lost(Mark& mark, const format::Hold& window);
  KnownTombstone& find_or_add(Mark& mark, const format::Tombstone& tombstone);
  void end_holds(Mark& mark);
  void doubt_unless_witnessed(Mark& mark);
  bool is_spent(const Mark& mark, const KnownTombstone& tombstone) const;
  void forget_spent(Mark& mark);

  const os::Loop& clock_;
  unsigned copies_;
  os::Duration tombstone_recency_;
  std::map<MarkId, Mark> marks_;
  std::unordered_map<MarkId, Mark*> by_id_;  // Much faster, where order does not matter.
  std::vector<Mark*> unordered_;
  ByAge by_age_;
  BySession by_session_;
  std::unordered_map<HoldId, MarkId> mark_of_hold_;
  std::vector<Mark*> changed_;
  Log released_;
  Log doubts_;
  std::deque<std::pair<os::Time, MarkId>> to_forget_;   // When to look at each.
  std::deque<std::pair<os::Time, MarkId>> being_made_;  // When each new follow-up's time is up.
  std::set<MarkId> without_copies_;
  bool all_heard_ = false;
  bool heard_enough_ = false;
  bool has_forgotten_ = false;
  uint64_t forgotten_releases_ = 0;
  std::array<uint64_t, protocol::MarkSummary::State_ARRAYSIZE> counts_{};
};

}  // namespace tickrec::gateway
