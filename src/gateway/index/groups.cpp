#include "gateway/index/groups.hpp"

#include <algorithm>

#include "gateway/index/mark_codec.hpp"

namespace tickrec::gateway {
namespace {

bool names(BytesView likeness, const RecorderId& recorder) {
  const BytesView id = recorder.view();
  return likeness.find(id.substr(0, id.find_last_not_of('\0') + 1)) != BytesView::npos;
}

}  // namespace

uint64_t bit_of(const Recorder& recorder) {
  return uint64_t{1} << std::hash<RecorderId>()(recorder.id) % 64;
}

uint64_t bits_of_holders(const Mark& mark) {
  uint64_t bits = 0;
  for (const KnownHold& hold : mark.holds) {
    for (const Copy& copy : hold.copies) bits |= bit_of(*copy.recorder);
  }
  return bits;
}

GroupId Groups::join(const Mark& mark) {
  Bytes likeness = encode(likeness_of(mark), Run());
  GroupId id = kNoGroup;
  if (const auto known = by_likeness_.find(likeness); known != by_likeness_.end()) {
    id = known->second;
  } else {
    if (unused_.empty()) {
      unused_.push_back(groups_.size());
      groups_.emplace_back();
    }
    id = unused_.back();
    unused_.pop_back();
    Group& group = groups_[id];
    group.likeness = std::move(likeness);
    group.likeness.shrink_to_fit();
    by_likeness_.emplace(group.likeness, id);
    assess(group);
    TICKREC_ASSERT(group.state == mark.state && group.is_out_of_reach == mark.is_out_of_reach &&
                   group.is_unvouched == is_unvouched(mark));
  }
  ++groups_[id].marks;
  count_in(groups_[id], 1);
  note_unsaved(id);
  if (mark.group != kNoGroup) leave(mark.group);
  return id;
}

void Groups::leave(GroupId id) {
  Group& group = groups_[id];
  count_in(group, -uint64_t{1});
  note_unsaved(id);
  if (--group.marks > 0) return;
  by_likeness_.erase(group.likeness);
  group = {.is_unsaved = true};
  unused_.push_back(id);
}

void Groups::note_unsaved(GroupId id) {
  if (!std::exchange(groups_[id].is_unsaved, true)) unsaved_.push_back(id);
}

// `marks` wraps round to take some away.
void Groups::count_in(const Group& group, uint64_t marks) {
  marks_ += marks;
  if (group.state) counts_.at(*group.state) += marks;
  if (group.is_purged) purged_ += marks;
  if (group.is_out_of_reach) out_of_reach_ += marks;
}

Mark Groups::likeness(GroupId id) const {
  Mark like;
  decode(groups_[id].likeness, fleet_, Run(), like);
  derive(like, outlook_);
  like.group = id;
  return like;
}

void Groups::assess(Group& group) {
  Mark like;
  group.has_lost_copies = decode(group.likeness, fleet_, Run(), like);
  derive(like, outlook_);
  group.holder_bits = bits_of_holders(like);
  group.state = like.state;
  group.is_purged = like.purge() != nullptr;
  group.is_out_of_reach = like.is_out_of_reach;
  group.is_unvouched = is_unvouched(like);
}

void Groups::refresh() {
  if (stale_recorders_.empty() && !is_hearing_stale_ && !is_all_stale_) return;
  // Past so many, the bits rule little out, and to look for each id takes longer than it saves.
  constexpr size_t kMostLookedFor = 64;
  const bool is_all_stale = is_all_stale_ || stale_recorders_.size() > kMostLookedFor;
  const auto is_stale = [&](const Group& group) {
    if (is_all_stale || (is_hearing_stale_ && depends_on_hearing(group.state))) return true;
    return std::ranges::any_of(stale_recorders_, [&](const auto& recorder) {
      return (group.holder_bits & recorder.second) != 0 && names(group.likeness, recorder.first);
    });
  };
  was_refreshed_.resize(groups_.size());
  for (GroupId id = 0; Group & group : groups_) {
    if (group.marks > 0 && is_stale(group)) {
      count_in(group, -group.marks);
      assess(group);
      count_in(group, group.marks);
      was_refreshed_[id] = true;
    }
    ++id;
  }
  stale_recorders_.clear();
  is_hearing_stale_ = is_all_stale_ = false;
}

std::vector<GroupId> Groups::take_refreshed() {
  std::vector<GroupId> ids;
  for (GroupId id = 0; id < was_refreshed_.size(); ++id) {
    if (was_refreshed_[id] && groups_[id].marks > 0) ids.push_back(id);
  }
  was_refreshed_.clear();
  return ids;
}

std::vector<GroupId> Groups::select(const LikenessTest& test, const Recorder* holder) const {
  const uint64_t bit = holder != nullptr ? bit_of(*holder) : 0;
  std::vector<GroupId> ids;
  for (GroupId id = 0; id < groups_.size(); ++id) {
    const Group& group = groups_[id];
    if (group.marks == 0 || (group.holder_bits & bit) != bit ||
        (holder != nullptr && !names(group.likeness, holder->id)))
      continue;
    const Mark like = likeness(id);
    if ((holder == nullptr || like.has_copy_on(*holder)) && test(like)) ids.push_back(id);
  }
  return ids;
}

void Groups::load() {
  for (auto row = database_.query("SELECT id, marks, likeness FROM groups"); row.next();) {
    const auto id = static_cast<GroupId>(row.number(0));
    while (groups_.size() < id) {
      unused_.push_back(groups_.size());
      groups_.emplace_back();
    }
    Group& group = groups_.emplace_back(Bytes(row.bytes(2)), row.number(1));
    by_likeness_.emplace(group.likeness, id);
    count_in(group, group.marks);
  }
  is_all_stale_ = true;
}

void Groups::save() {
  for (const GroupId id : std::exchange(unsaved_, {})) {
    Group& group = groups_[id];
    group.is_unsaved = false;
    if (group.marks == 0) {
      database_.run("DELETE FROM groups WHERE id = ?", id);
    } else {
      database_.run("REPLACE INTO groups VALUES (?, ?, ?)", id, group.marks, group.likeness);
    }
  }
}

void Groups::clear() {
  by_likeness_.clear();
  groups_.clear();
  unused_.clear();
  unsaved_.clear();
  was_refreshed_.clear();
  marks_ = purged_ = out_of_reach_ = 0;
  counts_ = {};
}

}  // namespace tickrec::gateway
