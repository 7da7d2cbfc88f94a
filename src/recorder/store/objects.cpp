#include "recorder/store/objects.hpp"

#include <algorithm>

namespace tickrec::recorder {
namespace {

using format::Piece;

constexpr uint64_t kFrameBytes = kEntryHeaderBytes + ObjectId::kSize;
constexpr uint64_t kOverheadBytes = kFrameBytes + sizeof(TableRow);
constexpr uint64_t kMostReadBytes = limits::kMessageBytes - limits::kMiB;

Lane lane_for(Piece::Kind kind, ObjectTable::Arrival arrival) {
  if (arrival == ObjectTable::Arrival::kRepair) return Lane::kKeptObjects;
  if (kind == Piece::LOG || kind == Piece::REPORT || kind == Piece::RECIPE) return Lane::kLog;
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
    const StoredObject* stored = find(object.id());
    if (stored == nullptr || stored->placed()) continue;
    const auto kind = static_cast<Piece::Kind>(stored->kind);
    const Place place = volume_.append(lane_for(kind, arrival), EntryKind::kObject,
                                       {object.content(), object.id().view()}, purpose_of(kind));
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

uint64_t ObjectTable::missing_bytes(const Piece& piece) const {
  uint64_t bytes = piece.bytes();
  for (const Bytes& id : piece.objects()) {
    const StoredObject* object = find(ObjectId(id));
    if (object != nullptr && object->placed())
      bytes -= std::min<uint64_t>(bytes, object->content_bytes);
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
    if (!payloads[i]) {
      // Compaction may have moved it meanwhile, and cut its old place off.
      std::vector<ObjectId> moved(1, ids[positions[i]]);
      std::vector<Bytes> again = co_await read(std::move(moved));
      contents[positions[i]] = std::move(again.front());
      continue;
    }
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
  StoredObject& object = change(find_or_add(id));
  if (object.placed()) return false;
  object.settle(place);
  if (verified) object.set_verified();
  set_content_bytes(object, place.bytes - kFrameBytes);
  return true;
}

void ObjectTable::forget_unpinned() {
  keeps_unpinned_ = false;
  const std::vector<ObjectNumber> all(numbers_.begin(), numbers_.end());
  for (const ObjectNumber number : all) {
    if (at(number).pins == 0) erase(number);
  }
}

void ObjectTable::forget_unpinned(std::span<const ObjectId> ids) {
  if (keeps_unpinned_) return;
  for (const ObjectId& id : ids) {
    const std::optional<ObjectNumber> number = number_of(id);
    if (number && at(*number).pins == 0) erase(*number);
  }
}

void ObjectTable::trust_held(std::span<const ObjectId> ids) {
  for (const ObjectId& id : ids) {
    const std::optional<ObjectNumber> number = number_of(id);
    if (number && at(*number).held_pins > 0) change(*number).set_verified();
  }
}

const StoredObject* ObjectTable::find(const ObjectId& id) const {
  const std::optional<ObjectNumber> number = number_of(id);
  return number ? &at(*number) : nullptr;
}

std::optional<ObjectNumber> ObjectTable::number_of(const ObjectId& id) const {
  const auto found = numbers_.find(id);
  return found == numbers_.end() ? std::nullopt : std::optional(*found);
}

ObjectNumber ObjectTable::find_or_add(const ObjectId& id) {
  if (const std::optional<ObjectNumber> known = number_of(id)) return *known;
  if (unused_.empty()) {
    TICKREC_ASSERT(objects_.size() < UINT32_MAX);
    unused_.push_back(static_cast<ObjectNumber>(objects_.size()));
    objects_.emplace_back(id);
  }
  const ObjectNumber number = unused_.back();
  unused_.pop_back();
  change(number).id = id;
  numbers_.insert(number);
  return number;
}

void ObjectTable::erase(ObjectNumber number) {
  StoredObject& object = change(number);
  TICKREC_ASSERT(object.pins == 0 && object.held_pins == 0);
  numbers_.erase(number);
  object.vacate();
  object.kind = Piece::KIND_UNKNOWN;
  object.content_bytes = 0;
  unused_.push_back(number);
}

void ObjectTable::set_content_bytes(StoredObject& object, uint64_t bytes) {
  count(object, -1);
  object.content_bytes = bytes;
  count(object, 1);
}

uint32_t ObjectTable::pins_within_share(const StoredObject& object) const {
  const auto outside = pins_outside_share_.find(&object);
  return object.held_pins - (outside == pins_outside_share_.end() ? 0 : outside->second);
}

void ObjectTable::change_held_pins(StoredObject& object, int all, int outside_share,
                                   TeamNumber team) {
  // Most of a hold's objects are in other holds too, and then no total changes.
  if (outside_share == 0 && object.held_pins > 1 && pins_within_share(object) > 1) {
    object.held_pins += all;
    return;
  }
  count(object, -1);
  if (pins_within_share(object) == 0) object.team = team;
  object.held_pins += all;
  if (outside_share != 0) {
    uint32_t& pins = pins_outside_share_[&object];
    pins += outside_share;
    if (pins == 0) pins_outside_share_.erase(&object);
  }
  count(object, 1);
}

void ObjectTable::count(const StoredObject& object, int sign) {
  if (object.held_pins == 0) return;
  held_bytes_ += sign * object.footprint();
  if (pins_within_share(object) == 0) {
    outside_share_bytes_ += sign * object.footprint();
  } else {
    charge(object.team, sign * static_cast<int64_t>(object.footprint()));
  }
}

uint64_t ObjectTable::bytes_of(TeamNumber team) const {
  const auto index = static_cast<size_t>(team);
  return index < team_bytes_.size() ? team_bytes_[index] : 0;
}

void ObjectTable::charge(TeamNumber team, int64_t bytes) {
  const auto index = static_cast<size_t>(team);
  if (index >= team_bytes_.size()) team_bytes_.resize(index + 1);
  team_bytes_[index] += bytes;
}

Pins::Pins(ObjectTable& table, const Piece& piece)
    : table_(table), strength_(Strength::kEvictable) {
  std::vector<ObjectNumber> numbers;
  add(piece, numbers);
  finish(numbers);
}

Pins::Pins(ObjectTable& table, std::span<const Piece> pieces)
    : table_(table), strength_(Strength::kEvictable) {
  std::vector<ObjectNumber> numbers;
  for (const Piece& piece : pieces) add(piece, numbers);
  finish(numbers);
}

Pins::Pins(ObjectTable& table, const format::Hold& hold, std::span<const Pins* const> listed,
           TeamNumber team)
    : table_(table), strength_(Strength::kHeld), team_(team) {
  std::vector<ObjectNumber> numbers;
  for (const Pins* pins : listed) {
    for (const ObjectNumber number : pins->numbers()) add(number, numbers);
  }
  for (const Piece& piece : hold.pieces()) add(piece, numbers);
  finish(numbers);
}

Pins::Pins(ObjectTable& table, const Pins& other, TeamNumber team)
    : table_(table), strength_(Strength::kHeld), team_(team) {
  std::vector<ObjectNumber> numbers;
  for (const ObjectNumber number : other.numbers()) add(number, numbers);
  finish(numbers);
}

Pins::Pins(Pins&& other) noexcept
    : table_(other.table_),
      count_(std::exchange(other.count_, 0)),
      strength_(other.strength_),
      team_(other.team_) {
  if (count_ <= kFew) {
    few_ = other.few_;
  } else {
    many_ = other.many_;
  }
}

Pins::~Pins() {
  for (const ObjectNumber number : numbers()) {
    StoredObject& object = table_.change(number);
    if (strength_ != Strength::kEvictable)
      table_.change_held_pins(object, -1, is_outside_share() ? -1 : 0, team_);
    if (--object.pins == 0 && !table_.keeps_unpinned_) table_.erase(number);
  }
  if (count_ > kFew) delete[] many_;
}

void Pins::set_outside_share(bool outside) {
  TICKREC_ASSERT(strength_ != Strength::kEvictable);
  if (outside == is_outside_share()) return;
  strength_ = outside ? Strength::kHeldOutsideShare : Strength::kHeld;
  for (const ObjectNumber number : numbers())
    table_.change_held_pins(table_.change(number), 0, outside ? 1 : -1, team_);
}

void Pins::set_team(TeamNumber team) {
  for (const ObjectNumber number : numbers()) {
    StoredObject& object = table_.change(number);
    if (object.team != team_) continue;
    table_.count(object, -1);
    object.team = team;
    table_.count(object, 1);
  }
  team_ = team;
}

void Pins::finish(const std::vector<ObjectNumber>& numbers) {
  count_ = numbers.size();
  if (count_ > kFew) many_ = new ObjectNumber[count_];
  std::ranges::copy(numbers, count_ > kFew ? many_ : few_.data());
  for (const ObjectNumber number : numbers) table_.change(number).being_pinned = false;
}

bool Pins::add(ObjectNumber number, std::vector<ObjectNumber>& numbers) {
  StoredObject& object = table_.change(number);
  if (std::exchange(object.being_pinned, true)) return false;
  ++object.pins;
  if (!table_.is_from_table_) object.wake();
  if (strength_ == Strength::kHeld) table_.change_held_pins(object, 1, 0, team_);
  numbers.push_back(number);
  return true;
}

void Pins::add(const Piece& piece, std::vector<ObjectNumber>& numbers) {
  uint64_t unexplained_bytes = piece.bytes();
  std::vector<StoredObject*> unseen;
  for (const Bytes& id : piece.objects()) {
    const ObjectNumber number = table_.find_or_add(ObjectId(id));
    StoredObject& object = table_.change(number);
    unexplained_bytes -= std::min<uint64_t>(unexplained_bytes, object.content_bytes);
    if (!add(number, numbers)) continue;
    if (object.kind == Piece::KIND_UNKNOWN) object.kind = piece.kind();
    if (!object.placed() && object.content_bytes == 0) unseen.push_back(&object);
  }
  // A reservation counts in the share before its objects are here to be measured.
  for (StoredObject* object : unseen) {
    table_.set_content_bytes(*object,
                             std::min(unexplained_bytes / unseen.size(), limits::kObjectBytes));
  }
}

bool Pins::present() const { return std::ranges::all_of(objects(), &Resident::placed); }

bool Pins::sound() const {
  return std::ranges::all_of(
      objects(), [](const StoredObject* object) { return object->verified() && object->synced(); });
}

std::vector<ObjectId> Pins::missing() const {
  std::vector<ObjectId> ids;
  for (const StoredObject* object : objects()) {
    if (!object->placed()) ids.push_back(object->id);
  }
  return ids;
}

std::vector<Place> Pins::unverified() const { return places_unless(&Resident::verified); }

std::vector<Place> Pins::unsynced() const { return places_unless(&Resident::synced); }

std::vector<Place> Pins::places_unless(bool (Resident::*state)() const) const {
  std::vector<Place> places;
  for (const StoredObject* object : objects()) {
    if (object->placed() && !(object->*state)()) places.push_back(object->place());
  }
  return places;
}

}  // namespace tickrec::recorder
