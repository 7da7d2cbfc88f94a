#pragma once

#include <array>
#include <deque>
#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "gateway/mark.hpp"

namespace tickrec::gateway {

// The same for texts that differ only in case, or in how their accents are encoded.
std::string fold_case(std::string text);

// Which recorders have which holds, tombstones and facts. A mark is never forgotten, so pointers to
// one stay valid. Changes come in batches, each ended by settle().
class Marks {
 public:
  Marks(const os::Loop& clock, unsigned copies) : clock_(clock), copies_(copies) {}

  void put(Recorder& recorder, const protocol::HoldEntry& entry);
  void drop(Recorder& recorder, const HoldId& hold);
  // `recorder` is null for one that this gateway knows to be stored, but not where.
  void put(Recorder* recorder, const format::Tombstone& tombstone);
  void put(Recorder* recorder, const format::Fact& fact);
  // Drops what the recorder's newest listing has not named.
  void drop_unlisted(Recorder& recorder);
  // Its copies now count for more or less than they did.
  void reassess(const Recorder& recorder);
  void vouch_for(const MarkId& id) { by_id_.at(id)->vouched = true; }
  // Brings the changed marks' states up to date, and returns those marks.
  std::vector<Mark*> settle(bool all_heard);

  // The tombstones for holds that the recorder still has, up to `limit`.
  std::vector<format::Tombstone> missed_by(Recorder& recorder, size_t limit) const;

  const Mark* find(const MarkId& id) const;
  const std::map<MarkId, Mark>& all() const { return marks_; }
  // In the order in which their releases were heard of. It only grows.
  const std::vector<const Mark*>& released() const { return released_; }
  uint64_t count(MarkState state) const { return counts_.at(state); }

 private:
  Mark& change(const MarkId& id, Recorder* recorder);
  void end_holds(Mark& mark);

  const os::Loop& clock_;
  unsigned copies_;
  std::map<MarkId, Mark> marks_;
  std::unordered_map<MarkId, Mark*> by_id_;  // Much faster, where order does not matter.
  std::unordered_map<HoldId, MarkId> mark_of_hold_;
  std::vector<Mark*> changed_;
  std::vector<const Mark*> released_;
  std::deque<std::pair<os::Time, MarkId>> being_made_;  // When each new follow-up's time is up.
  std::set<MarkId> without_copies_;
  bool all_heard_ = false;
  std::array<uint64_t, protocol::MarkSummary::State_ARRAYSIZE> counts_{};
};

}  // namespace tickrec::gateway
