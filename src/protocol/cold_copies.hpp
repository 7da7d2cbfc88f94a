#pragma once

#include "protocol/copies.hpp"

// What a cold store counts as (rule 51).
namespace tickrec::protocol {

inline bool covers(const format::Packing& packing, BytesView hold) {
  return std::ranges::any_of(packing.holds(), [&](const format::Packing::Covered& covered) {
    return covered.hold().id() == hold;
  });
}

// Null if the recorder knows no store with that id.
inline const ColdStoreUsage* cold_store_in(const Usage& usage, BytesView id) {
  const auto found = std::ranges::find(usage.cold_stores(), id, &ColdStoreUsage::id);
  return id.empty() || found == usage.cold_stores().end() ? nullptr : &*found;
}

inline bool reaches(const Usage& usage, BytesView id) {
  const ColdStoreUsage* const store = cold_store_in(usage, id);
  return store != nullptr && store->trouble().empty();
}

inline bool has_bad_packs(const Usage& usage, BytesView store_id, const MarkId& mark) {
  const ColdStoreUsage* const store = cold_store_in(usage, store_id);
  return store != nullptr && std::ranges::count(store->unsound_marks(), mark.view()) > 0;
}

// One machine or two, and never all that a mark needs.
inline size_t machines_of(const ColdStoreUsage& store, size_t needed) {
  return std::min<size_t>({store.copies(), 2, needed - 1});
}

// A name for each, which no machine or zone has. So a store counts once, however many notes, names
// or recorders lead to it.
inline std::vector<std::string> places_of(BytesView store_id, size_t machines) {
  std::vector<std::string> places;
  while (places.size() < machines)
    places.push_back(fmt::format("\n{}/{}", to_hex(store_id), places.size()));
  return places;
}

// From the copies of a note. The store counts as the least that any of them reaches it as, and as
// nothing once any has found that packs are bad.
template <typename Recorder>
PackedCopy<Recorder> packed_copy(BytesView store_id, const std::vector<Copy<Recorder>>& notes,
                                 size_t needed) {
  PackedCopy<Recorder> packed{.store = Bytes(store_id)};
  size_t machines = needed;
  for (const Copy<Recorder>& note : notes) {
    const ColdStoreUsage* const store = cold_store_in(note.recorder->usage, store_id);
    if (store == nullptr) continue;
    if (note.recorder->up() && (note.has_bad_packs || store->has_many_unsound())) machines = 0;
    if (!store->trouble().empty()) continue;
    packed.keys.push_back(note);
    packed.name = store->name();
    if (note.recorder->presence != Presence::kGone)
      machines = std::min(machines, machines_of(*store, needed));
  }
  if (!packed.keys.empty() && machines < needed) packed.places = places_of(store_id, machines);
  return packed;
}

}  // namespace tickrec::protocol
