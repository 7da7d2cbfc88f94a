#include "recorder/objects.hpp"

#include <algorithm>

namespace tickrec::recorder {
namespace {

using format::Piece;

constexpr uint64_t kFrameBytes = kEntryHeaderBytes + ObjectId::kSize;
constexpr uint64_t kOverheadBytes = kFrameBytes + sizeof(TableRow);
constexpr uint64_t kMostReadBytes = limits::kMessageBytes - limits::kMiB;

Lane lane_for(Piece::Kind kind, ObjectTable::Arrival arrival) {
  if (arrival == ObjectTable::Arrival::kRepair) return Lane::kKeptObjects;
  if (kind == Piece::LOG || kind == Piece::REPORT) return Lane::kLog;
  if (kind == Piece::BASE || kind == Piece::BUILD) return Lane::kCheckpoints;
  return arrival == ObjectTable::Arrival::kHold ? Lane::kKeptObjects : Lane::kExtras;
}

const char* purpose_of(Piece::Kind kind) {
  switch (kind) {
    case Piece::LOG:
      return "log";
    case Piece::BASE:
    case Piece::SHORTCUT:
      return "checkpoints";
    case Piece::BUILD:
      return "builds";
    case Piece::FRAMES:
      return "clients";
    case Piece::SCREENSHOT:
      return "screenshots";
    default:
      return "other";
  }
}

}  // namespace

uint64_t StoredObject::footprint() const { return content_bytes + kOverheadBytes; }

void ObjectTable::put(std::span<const format::Object> objects, Arrival arrival) {
  for (const format::Object& object : objects) {
    const auto found = objects_.find(object.id());
    if (found == objects_.end() || found->second.placed()) continue;
    StoredObject& stored = found->second;
    const Place place =
        volume_.append(lane_for(stored.kind, arrival), EntryKind::kObject,
                       {object.content(), object.id().view()}, purpose_of(stored.kind));
    adopt(object.id(), place, true);
  }
}

uint64_t ObjectTable::cost(std::span<const format::Object> objects) const {
  uint64_t bytes = 0;
  for (const format::Object& object : objects) {
    if (!has(object.id())) bytes += object.size() + kOverheadBytes;
  }
  return bytes;
}

os::Task<std::vector<Bytes>> ObjectTable::read(std::vector<ObjectId> ids) {
  std::vector<Place> places;
  std::vector<size_t> positions;
  uint64_t bytes = 0;
  for (size_t i = 0; i < ids.size(); ++i) {
    const StoredObject* stored = find(ids[i]);
    if (stored == nullptr || !stored->placed()) continue;
    places.push_back(stored->place());
    positions.push_back(i);
    bytes += stored->footprint();
  }
  limits::check_bytes("what was asked for at once", bytes, kMostReadBytes);

  std::vector<Bytes> contents(ids.size());
  if (places.empty()) co_return contents;
  std::vector<std::optional<Bytes>> payloads = co_await volume_.read(std::move(places));
  for (size_t i = 0; i < payloads.size(); ++i) {
    if (!payloads[i]) continue;
    payloads[i]->resize(payloads[i]->size() - ObjectId::kSize);
    contents[positions[i]] = std::move(*payloads[i]);
  }
  co_return contents;
}

bool ObjectTable::has(const ObjectId& id) const {
  const StoredObject* object = find(id);
  return object != nullptr && object->placed();
}

bool ObjectTable::has_all(const Piece& piece) const {
  return std::ranges::all_of(piece.objects(),
                             [this](const Bytes& id) { return has(ObjectId(id)); });
}

bool ObjectTable::adopt(const ObjectId& id, const Place& place, bool verified) {
  StoredObject& object = find_or_add(id);
  if (object.placed()) return false;
  object.settle(place);
  if (verified) object.set_verified();
  set_content_bytes(object, place.bytes - kFrameBytes);
  return true;
}

void ObjectTable::forget_unpinned() {
  std::erase_if(objects_, [](const auto& entry) { return entry.second.pins == 0; });
}

const StoredObject* ObjectTable::find(const ObjectId& id) const {
  const auto found = objects_.find(id);
  return found == objects_.end() ? nullptr : &found->second;
}

StoredObject& ObjectTable::find_or_add(const ObjectId& id) {
  auto& [key, object] = *objects_.try_emplace(id).first;
  object.id = &key;
  return object;
}

void ObjectTable::set_content_bytes(StoredObject& object, uint64_t bytes) {
  if (object.held_pins > 0) held_bytes_ = held_bytes_ - object.content_bytes + bytes;
  object.content_bytes = bytes;
}

Pins::Pins(ObjectTable& table, Strength strength)
    : table_(table), strength_(strength), serial_(++table.pins_made_) {}

Pins::~Pins() {
  for (StoredObject* object : objects_) {
    if (strength_ == Strength::kHeld && --object->held_pins == 0) {
      table_.held_bytes_ -= object->footprint();
    }
    if (--object->pins == 0) table_.objects_.erase(ObjectId(*object->id));
  }
}

void Pins::add(const Piece& piece) {
  uint64_t unexplained_bytes = piece.bytes();
  std::vector<StoredObject*> unseen;
  for (const Bytes& id : piece.objects()) {
    StoredObject& object = table_.find_or_add(ObjectId(id));
    unexplained_bytes -= std::min<uint64_t>(unexplained_bytes, object.content_bytes);
    if (std::exchange(object.newest_pins, serial_) == serial_) continue;
    if (object.pins++ == 0) object.kind = piece.kind();
    if (strength_ == Strength::kHeld && object.held_pins++ == 0) {
      table_.held_bytes_ += object.footprint();
    }
    if (!object.placed() && object.content_bytes == 0) unseen.push_back(&object);
    objects_.push_back(&object);
  }
  // A reservation counts in the share before its objects are here to be measured.
  for (StoredObject* object : unseen) {
    table_.set_content_bytes(*object,
                             std::min(unexplained_bytes / unseen.size(), limits::kObjectBytes));
  }
}

bool Pins::present() const { return std::ranges::all_of(objects_, &Resident::placed); }

bool Pins::sound() const {
  return std::ranges::all_of(
      objects_, [](const StoredObject* object) { return object->verified() && object->synced(); });
}

std::vector<ObjectId> Pins::missing() const {
  std::vector<ObjectId> ids;
  for (const StoredObject* object : objects_) {
    if (!object->placed()) ids.push_back(*object->id);
  }
  return ids;
}

std::vector<Place> Pins::unverified() const { return places_unless(&Resident::verified); }

std::vector<Place> Pins::unsynced() const { return places_unless(&Resident::synced); }

std::vector<Place> Pins::places_unless(bool (Resident::*state)() const) const {
  std::vector<Place> places;
  for (const StoredObject* object : objects_) {
    if (object->placed() && !(object->*state)()) places.push_back(object->place());
  }
  return places;
}

}  // namespace tickrec::recorder
