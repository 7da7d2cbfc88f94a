#include "gateway/index/backlog.hpp"

namespace tickrec::gateway {
namespace {

// The marks of a group are on the same recorders, and work on them should be spread over many.
constexpr size_t kMarksInTurn = 32;

bool exists(const Groups& groups, GroupId group) {
  return group < groups.limit() && groups[group].marks > 0;
}

}  // namespace

void Backlog::add(GroupId group, unsigned rank) {
  const auto [entry, is_new] = groups_.try_emplace(group);
  Progress& progress = entry->second;
  progress.comes_again = progress.taken > 0;
  if (!is_new && progress.turn.first == rank) return;
  if (!is_new) turns_.erase(progress.turn);
  progress.turn = {rank, ++places_};
  turns_[progress.turn] = group;
}

std::vector<MarkId> Backlog::take(const MarkStore& marks, size_t limit,
                                  const LikenessTest& is_wanted) {
  std::vector<MarkId> ids;
  // To drop a group takes far less than to look at a mark.
  for (size_t turns_left = 10 * limit; turns_left > 0 && ids.size() < limit && !empty();
       --turns_left) {
    const GroupId group = turns_.extract(turns_.begin()).mapped();
    Progress& progress = groups_.at(group);
    const Groups& all = marks.groups();
    if (!exists(all, group) || !is_wanted(all.likeness(group))) {
      groups_.erase(group);
      continue;
    }
    const size_t before = ids.size();
    const size_t asked = std::min(kMarksInTurn, limit - before);
    marks.table().list_group(group, progress.after, asked, ids);
    progress.taken += ids.size() - before;
    if (ids.size() - before < asked) {
      if (!progress.comes_again) {
        groups_.erase(group);
        continue;
      }
      progress = {progress.turn};
    }
    progress.turn.second = ++places_;
    turns_[progress.turn] = group;
  }
  return ids;
}

uint64_t Backlog::marks_left(const MarkStore& marks) const {
  const Groups& all = marks.groups();
  uint64_t left = 0;
  for (const auto& [group, progress] : groups_) {
    if (exists(all, group)) left += all[group].marks;
  }
  return left;
}

}  // namespace tickrec::gateway
