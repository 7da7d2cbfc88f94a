#include "simulation/cold_referee.hpp"

#include "cold/note.hpp"
#include "cold/pack.hpp"

namespace tickrec::simulation {

void ColdReferee::overhear(const protocol::Keep& keep) {
  if (!keep.hold().has_packing()) return;
  notes_[HoldId(keep.hold().id())] = keep.hold();
  for (const Bytes& part : keep.objects()) parts_[format::object_id(part)] = part;
}

bool ColdReferee::has_all(const sim::BucketServer& bucket, const HoldId& id,
                          const format::Hold& hold) const {
  std::vector<Bytes> parts;
  for (const Bytes& part : notes_.at(id).pieces(0).objects()) {
    if (!parts_.contains(ObjectId(part))) return false;
    parts.push_back(parts_.at(ObjectId(part)));
  }
  const cold::Note note = cold::unpack_note(parts);
  std::set<ObjectId> found;
  for (const cold::PackEntry& pack : note.packs()) {
    const auto file = bucket.files.find(
        fmt::format("{}/packs/{}/{}", note.folder(), pack.name().substr(0, 2), pack.name()));
    if (file == bucket.files.end()) continue;
    try {
      for (const format::Object& object :
           cold::unseal(pack.name(), cold::ids_of(pack), file->second))
        found.insert(format::object_id(object.content()));
    } catch (const Error&) {
      continue;
    }
  }
  return std::ranges::all_of(hold.pieces(), [&](const format::Piece& piece) {
    return std::ranges::all_of(
        piece.objects(), [&](const Bytes& object) { return found.contains(ObjectId(object)); });
  });
}

unsigned ColdReferee::machines_for(const format::Hold& hold, const Disks& disks,
                                   const std::function<bool(const os::Address&)>& excused) {
  for (const auto& [address, disk] : disks) {
    for (const protocol::Keep& note : disk.note_contents) overhear(note);
  }
  std::set<size_t> stores;
  for (const auto& [id, note] : notes_) {
    if (note.mark().id() != hold.mark().id()) continue;
    std::set<std::string> with_key;
    for (const auto& [address, disk] : disks) {
      if (disk.notes.contains(id) || excused(address))
        with_key.insert(studio_.recorder_at(address).machine);
    }
    for (size_t store = 0; store < studio_.buckets.size() && with_key.size() >= 3; ++store) {
      if (harmed_.contains(store) || has_all(studio_.buckets[store], id, hold))
        stores.insert(store);
    }
  }
  unsigned machines = 0;
  for (const size_t store : stores) machines += std::min(studio_.shape.cold_copies[store], 2U);
  return machines;
}

unsigned ColdReferee::machines_named(
    const google::protobuf::RepeatedPtrField<std::string>& names) const {
  unsigned machines = 0;
  for (size_t store = 0; store < studio_.buckets.size(); ++store) {
    if (std::ranges::count(names, Studio::name_of_bucket(store)) > 0)
      machines += studio_.shape.cold_copies[store];
  }
  return machines;
}

}  // namespace tickrec::simulation
