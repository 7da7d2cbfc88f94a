#include "gateway/index/packs.hpp"

#include "protocol/cold_copies.hpp"

namespace tickrec::gateway {
namespace {

using Condition = Copy::Condition;

void add_way_in(KnownHold& hold, const Copy& note, BytesView store) {
  if (note.condition == Condition::kDamaged) return;
  const bool serves = protocol::reaches(note.recorder->usage, store) && !note.has_bad_packs;
  const Copy* const known = hold.copy_on(*note.recorder);
  if (known != nullptr && (known->is_hot() || !serves)) return;
  hold.put({note.recorder, note.listing, serves ? Condition::kPacked : Condition::kPackedAway},
           hold.last_copied);
}

std::set<MarkId> unsound_in(const protocol::Usage& usage) {
  std::set<MarkId> marks;
  for (const protocol::ColdStoreUsage& store : usage.cold_stores()) {
    for (const Bytes& mark : store.unsound_marks()) marks.emplace(mark);
  }
  return marks;
}

}  // namespace

void link_packs(Mark& mark, unsigned copies) {
  for (KnownHold& hold : mark.holds) {
    hold.packed.clear();
    std::erase_if(hold.copies, std::not_fn(&Copy::is_hot));
  }
  for (KnownHold& note : mark.holds) {
    if (note.packing == nullptr || note.ended || note.copies.empty()) continue;
    const Bytes& store = note.packing->store();
    protocol::PackedCopy<Recorder> packed = protocol::packed_copy(store, note.copies, copies);
    packed.note = note.id;
    note.is_relied_on = false;
    for (KnownHold& hold : mark.holds) {
      if (hold.ended || !protocol::covers(*note.packing, hold.id.view())) continue;
      if (std::ranges::count_if(hold.copies, &Copy::whole) < copies) note.is_relied_on = true;
      hold.packed.push_back(packed);
      for (const Copy& copy : note.copies) add_way_in(hold, copy, store);
    }
  }
}

void end_useless_notes(Mark& mark) {
  const auto is_withdrawn = [&](const format::Packing::Covered& covered) {
    return mark.ending(HoldId(covered.hold().id())) != nullptr;
  };
  for (const KnownHold& note : mark.holds) {
    if (note.packing == nullptr || mark.tombstones.empty() || mark.ending(note.id) != nullptr ||
        !std::ranges::all_of(note.packing->holds(), is_withdrawn))
      continue;
    KnownTombstone end{mark.tombstones.back().record, mark.tombstones.back().first_seen};
    end.record.set_hold(note.id.bytes());
    mark.tombstones.push_back(std::move(end));
  }
}

void note_bad_packs(Mark& mark) {
  for (KnownHold& note : mark.holds) {
    if (note.packing == nullptr) continue;
    for (Copy& copy : note.copies)
      copy.has_bad_packs =
          protocol::has_bad_packs(copy.recorder->usage, note.packing->store(), mark.id);
  }
}

std::vector<MarkId> marks_with_other_packs(const protocol::Usage& one,
                                           const protocol::Usage& other) {
  std::vector<MarkId> marks;
  std::ranges::set_symmetric_difference(unsound_in(one), unsound_in(other),
                                        std::back_inserter(marks));
  return marks;
}

bool have_other_cold_stores(const protocol::Usage& one, const protocol::Usage& other) {
  const auto worth = [](const protocol::ColdStoreUsage& store) {
    return std::tuple(BytesView(store.id()), store.copies(), store.trouble().empty(),
                      store.has_many_unsound());
  };
  return !std::ranges::equal(one.cold_stores(), other.cold_stores(), {}, worth, worth);
}

}  // namespace tickrec::gateway
