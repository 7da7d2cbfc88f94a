#include "gateway/index/mark_store.hpp"

#include <algorithm>

namespace tickrec::gateway {

MarkStore::MarkStore(const os::Loop& clock, cache::Database& database, Fleet& fleet,
                     const MemoryLimits& limits)
    : most_resident_(limits.marks),
      run_{.started = clock.now()},
      groups_(database, fleet, outlook_),
      table_(database, fleet, run_, limits.card_bytes) {}

MarkStore::Resident* MarkStore::bring_in(const MarkId& id) const {
  if (Resident* resident = resident_.find(id)) return resident;
  Resident& resident = resident_.add(id);
  if (!table_.read(id, resident.mark, resident.filing)) {
    resident_.erase(id);
    return nullptr;
  }
  derive(resident.mark, outlook_);
  resident.holder_bits = bits_of_holders(resident.mark);
  return &resident;
}

const Mark* MarkStore::find(const MarkId& id) const {
  const Resident* const resident = bring_in(id);
  return resident != nullptr ? &resident->mark : nullptr;
}

const Mark* MarkStore::find(const Prefix<MarkId>& prefix) const {
  if (prefix.lowest() == prefix.highest()) {
    const Mark* const mark = find(prefix.lowest());
    return mark != nullptr && mark->state ? mark : nullptr;
  }
  const Groups& all = groups();
  std::vector<MarkId> found;
  table().walk(prefix, [&](const Card& card) {
    if (all[card.group].state) found.push_back(card.id);
    return found.size() < 2;
  });
  const std::optional<MarkId> id = prefix.only_of(found);
  return id ? find(*id) : nullptr;
}

const Mark* MarkStore::peek(const MarkId& id, Mark& spare) const {
  if (const Resident* resident = resident_.peek(id)) return &resident->mark;
  MarkTable::Filing filing;
  if (!table_.read(id, spare, filing)) return nullptr;
  derive(spare, outlook_);
  return &spare;
}

uint64_t MarkStore::count(const LikenessTest& test, const Recorder* holder) const {
  uint64_t count = 0;
  for (const GroupId group : groups().select(test, holder)) count += groups_[group].marks;
  return count;
}

std::vector<MarkId> MarkStore::ids(const LikenessTest& test, const Recorder* holder) const {
  return ids_in(groups().select(test, holder), SIZE_MAX);
}

std::vector<MarkId> MarkStore::sample(const LikenessTest& test, const Recorder& holder,
                                      size_t limit, size_t round) const {
  std::vector<GroupId> chosen = groups().select(test, &holder);
  if (!chosen.empty()) std::ranges::rotate(chosen, chosen.begin() + round % chosen.size());
  return ids_in(chosen, limit);
}

std::vector<MarkId> MarkStore::unvouched(size_t limit) const {
  std::vector<GroupId> chosen;
  for (GroupId group = 0; group < groups().limit(); ++group) {
    if (groups_[group].is_unvouched) chosen.push_back(group);
  }
  return ids_in(chosen, limit);
}

std::vector<MarkId> MarkStore::ids_in(const std::vector<GroupId>& chosen, size_t limit) const {
  std::vector<MarkId> ids;
  for (const GroupId group : chosen) {
    MarkTable::Place start;
    if (ids.size() < limit) table().list_group(group, start, limit - ids.size(), ids);
  }
  return ids;
}

void MarkStore::for_each(const LikenessTest& test, const Recorder* holder,
                         const std::function<void(const Mark&)>& visit) const {
  for (const MarkId& id : ids(test, holder)) {
    Mark spare;
    if (const Mark* mark = peek(id, spare)) visit(*mark);
  }
}

const Groups& MarkStore::groups() const {
  groups_.refresh();
  return groups_;
}

const MarkTable& MarkStore::table() const {
  TICKREC_ASSERT(changed_.empty());
  for (const MarkId& id : std::exchange(unwritten_, {})) {
    if (Resident* resident = resident_.peek(id)) write(*resident);
  }
  if (!new_holds_.empty()) new_holds_ = {};
  return table_;
}

Mark& MarkStore::change(const MarkId& id) {
  Resident* resident = bring_in(id);
  if (resident == nullptr) {
    resident = &resident_.add(id);
    resident->mark.id = id;
  }
  change(*resident);
  return resident->mark;
}

void MarkStore::change(Resident& resident) {
  if (!std::exchange(resident.is_changed, true)) changed_.push_back(&resident);
}

std::vector<Mark*> MarkStore::change_all_on(const Recorder& recorder) {
  groups_.note_change_at(recorder);
  const uint64_t bit = bit_of(recorder);
  std::vector<Mark*> marks;
  for (Resident& resident : resident_) {
    if (((resident.holder_bits & bit) == 0 && !resident.is_changed) ||
        !resident.mark.has_copy_on(recorder))
      continue;
    change(resident);
    marks.push_back(&resident.mark);
  }
  return marks;
}

void MarkStore::reassess(const Recorder& recorder) { change_all_on(recorder); }

std::vector<GroupId> MarkStore::take_reassessed() {
  groups_.refresh();
  return groups_.take_refreshed();
}

void MarkStore::set_outlook(const Outlook& outlook) {
  const Outlook before = std::exchange(outlook_, outlook);
  const bool has_new_goal =
      before.goal.zones != outlook.goal.zones || before.goal.machines != outlook.goal.machines;
  if (!has_new_goal && before.hears_all == outlook.hears_all) return;
  has_new_goal ? groups_.note_change_to_all() : groups_.note_change_of_hearing();
  for (Resident& resident : resident_) {
    if (has_new_goal || depends_on_hearing(resident.mark.state)) change(resident);
  }
}

std::vector<Mark*> MarkStore::take_changed() {
  std::vector<Mark*> marks;
  marks.reserve(changed_.size());
  for (Resident* resident : changed_) marks.push_back(&resident->mark);
  changed_.clear();
  return marks;
}

void MarkStore::refile(Mark& mark) {
  Resident& resident = *resident_.peek(mark.id);
  resident.is_changed = false;
  derive(mark, outlook_);
  mark.group = groups_.join(mark);
  resident.holder_bits = bits_of_holders(mark);
  if (!std::exchange(resident.is_unwritten, true)) unwritten_.push_back(mark.id);
}

void MarkStore::erase(const MarkId& id) {
  const Resident& resident = *resident_.peek(id);
  groups_.leave(resident.mark.group);
  table_.erase(resident.filing);
  resident_.erase(id);
}

std::optional<MarkId> MarkStore::mark_of(const HoldId& hold) const {
  const auto known = new_holds_.find(hold);
  return known != new_holds_.end() ? known->second : table_.mark_of(hold);
}

void MarkStore::write(Resident& resident) const {
  if (!std::exchange(resident.is_unwritten, false)) return;
  table_.write(resident.mark, resident.filing);
  for (const KnownHold& hold : resident.mark.holds) new_holds_.erase(hold.id);
}

void MarkStore::load(uint64_t run) {
  run_.number = run;
  groups_.load();
}

void MarkStore::trim() {
  TICKREC_ASSERT(changed_.empty());
  // While tasks keep many, only a few of those are passed over at each call.
  for (size_t passes_left = 100; resident_.size() > most_resident_ && passes_left > 0;) {
    Resident& oldest = *resident_.begin();
    if (oldest.mark.readers.expired()) {
      write(oldest);
      resident_.erase(oldest.mark.id);
    } else {
      resident_.find(oldest.mark.id);
      --passes_left;
    }
  }
  abandoned_.remove_if([](const Resident& resident) { return resident.mark.readers.expired(); });
}

bool MarkStore::write_some(size_t count) const {
  for (; count > 0 && !unwritten_.empty(); unwritten_.pop_front()) {
    Resident* const resident = resident_.peek(unwritten_.front());
    if (resident == nullptr || !resident->is_unwritten) continue;
    write(*resident);
    --count;
  }
  if (!unwritten_.empty()) return true;
  if (!new_holds_.empty()) new_holds_ = {};
  return false;
}

void MarkStore::clear() {
  TICKREC_ASSERT(changed_.empty());
  for (Resident& resident : resident_) {
    resident.mark.holds.clear();
    resident.mark.state.reset();
  }
  abandoned_.splice(abandoned_.end(), resident_.take_all());
  unwritten_.clear();
  new_holds_.clear();
  groups_.clear();
  table_.clear();
  trim();
}

}  // namespace tickrec::gateway
