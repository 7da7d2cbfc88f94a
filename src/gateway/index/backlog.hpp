#pragma once

#include <map>

#include "gateway/index/mark_store.hpp"

namespace tickrec::gateway {

// Groups whose marks are to be looked at, a few at a time. It takes the place of a list of those
// marks, which may be millions. A mark that changes meanwhile may be missed, since it then leaves
// its group: so its owner must also look at every mark that changes.
class Backlog {
 public:
  // Lower ranks go first, and equal ones take turns. If the group has been begun, all its marks
  // come again after the rest.
  void add(GroupId group, unsigned rank = 0);
  // Up to `limit` marks. A group is dropped at its turn if its likeness fails `is_wanted`.
  std::vector<MarkId> take(const MarkStore& marks, size_t limit, const LikenessTest& is_wanted);

  bool empty() const { return turns_.empty(); }
  // At most.
  uint64_t marks_left(const MarkStore& marks) const;

 private:
  using Turn = std::pair<unsigned, uint64_t>;  // A rank, and a place in its line.
  struct Progress {
    Turn turn;
    MarkTable::Place after;
    uint64_t taken = 0;
    bool comes_again = false;
  };

  std::map<GroupId, Progress> groups_;
  std::map<Turn, GroupId> turns_;
  uint64_t places_ = 0;
};

}  // namespace tickrec::gateway
