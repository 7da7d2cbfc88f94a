#pragma once

#include <deque>

#include "gateway/index/groups.hpp"
#include "gateway/index/mark_table.hpp"
#include "gateway/index/recent.hpp"

namespace tickrec::gateway {

// How much of an index stays in memory.
struct MemoryLimits {
  size_t marks = 8000;       // About 5 kB each. More stay while tasks keep() them.
  size_t sessions = 12'000;  // About 1 kB each.
  size_t card_bytes = 280'000'000;
  size_t page_bytes = 24'000'000;
};

// Keeps marks on disk, and those that were used lately in memory too (rule 50). A pointer to a mark
// is valid only until the next wait. Every answer is of all marks, wherever they are.
class MarkStore {
 public:
  // It stays in memory for a while, so go through many with for_each().
  const Mark* find(const MarkId& id) const;
  // The one with a state, or null. Throws kInvalid if there are several.
  const Mark* find(const Prefix<MarkId>& prefix) const;
  // The same as find(), but a mark that is not in memory is read into `spare`, which must be empty.
  const Mark* peek(const MarkId& id, Mark& spare) const;

  // These three are of the marks whose likeness passes `test`, and which have a copy on `holder`
  // unless that is null. Each looks at all groups. Only the last reads marks.
  uint64_t count(const LikenessTest& test, const Recorder* holder = nullptr) const;
  std::vector<MarkId> ids(const LikenessTest& test, const Recorder* holder = nullptr) const;
  void for_each(const LikenessTest& test, const Recorder* holder,
                const std::function<void(const Mark&)>& visit) const;
  // Up to `limit` of those ids. If there are more, each `round` starts with another group.
  std::vector<MarkId> sample(const LikenessTest& test, const Recorder& holder, size_t limit,
                             size_t round) const;
  // Up to `limit` of the marks for which is_unvouched() holds. It reads no likeness.
  std::vector<MarkId> unvouched(size_t limit = SIZE_MAX) const;

  uint64_t size() const { return groups_.marks(); }
  uint64_t count(MarkState state) const { return groups().count(state); }
  // It may be half a second old, and so costs nothing while recorders come and go.
  uint64_t recent_count(MarkState state) const { return groups_.count(state); }
  uint64_t purged() const { return groups_.purged(); }
  uint64_t out_of_reach() const { return groups().out_of_reach(); }
  size_t in_memory() const { return resident_.size(); }

  // Both are first brought up to date.
  const Groups& groups() const;
  const MarkTable& table() const;
  const Run& run() const { return run_; }

  // Its copies now count for more or less than they did.
  void reassess(const Recorder& recorder);
  // The groups that this has touched since the last call. Their marks are not among the changed.
  std::vector<GroupId> take_reassessed();

  // None of these may come within a batch of changes.
  void load(uint64_t run);
  void trim();
  // Writes that many changed marks to the database. False once none is left.
  bool write_some(size_t count) const;
  void write_groups() const { groups_.save(); }
  bool read_ahead() const { return table_.read_ahead(); }
  // Marks that tasks keep are left with no state and no holds.
  void clear();

 protected:
  MarkStore(const os::Loop& clock, cache::Database& database, Fleet& fleet,
            const MemoryLimits& limits);

  // It is added if it is new.
  Mark& change(const MarkId& id);
  // Changes those in memory that have a copy there, and returns them.
  std::vector<Mark*> change_all_on(const Recorder& recorder);
  void set_outlook(const Outlook& outlook);
  bool has_changes() const { return !changed_.empty(); }
  // Ends a batch, and returns its marks. Call refile() for each.
  std::vector<Mark*> take_changed();
  void refile(Mark& mark);
  void erase(const MarkId& id);
  void note_hold(const HoldId& hold, const MarkId& mark) { new_holds_[hold] = mark; }
  // Perhaps one that no longer has it.
  std::optional<MarkId> mark_of(const HoldId& hold) const;
  // As of the last refresh.
  bool was_unvouched(const Mark& mark) const {
    return mark.group != kNoGroup && groups_[mark.group].is_unvouched;
  }

 private:
  struct Resident {
    uint64_t holder_bits = 0;
    bool is_changed = false;  // In this batch.
    bool is_unwritten = false;
    Mark mark;
    MarkTable::Filing filing;
  };

  std::vector<MarkId> ids_in(const std::vector<GroupId>& chosen, size_t limit) const;
  Resident* bring_in(const MarkId& id) const;
  void change(Resident& resident);
  void write(Resident& resident) const;

  const size_t most_resident_;
  Run run_;
  Outlook outlook_;
  // Reading changes only where things are.
  mutable Groups groups_;
  mutable MarkTable table_;
  mutable Recent<MarkId, Resident> resident_;
  mutable std::deque<MarkId> unwritten_;                  // Some may have been written since.
  mutable std::unordered_map<HoldId, MarkId> new_holds_;  // Of those.
  std::vector<Resident*> changed_;
  std::list<Resident> abandoned_;
};

}  // namespace tickrec::gateway
