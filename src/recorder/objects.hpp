#pragma once

#include <span>
#include <unordered_map>
#include <vector>

#include "format/records.hpp"
#include "recorder/volume.hpp"

namespace tickrec::recorder {

// An object that something here names. It is not placed() until it arrives, or once it is lost.
struct StoredObject : Resident {
  const ObjectId* id = nullptr;
  uint32_t content_bytes = 0;  // An estimate until it has arrived.
  uint32_t pins = 0;
  uint32_t held_pins = 0;
  format::Piece::Kind kind = format::Piece::KIND_UNKNOWN;  // Of the first piece that named it.
  uint64_t newest_pins = 0;                                // Lets one Pins name it only once.

  // What it takes on disk.
  uint64_t footprint() const;
};

// Every object, once. An object lives exactly as long as some Pins names it, so holding and
// evicting cannot race (rule 10): each is a change of one count, on one thread.
class ObjectTable {
 public:
  enum class Arrival : uint8_t { kStream, kHold, kRepair };

  explicit ObjectTable(Volume& volume) : volume_(volume) {}

  // Writes those that are pinned and not yet here, and ignores the rest.
  void put(std::span<const format::Object> objects, Arrival arrival);
  // What put() would write at most.
  uint64_t cost(std::span<const format::Object> objects) const;
  // Verified content for each id, or nothing where the object is not here. Throws kInvalid if they
  // would not fit one message.
  os::Task<std::vector<Bytes>> read(std::vector<ObjectId> ids);

  bool has(const ObjectId& id) const;
  bool has_all(const format::Piece& piece) const;

  // For recovery. adopt() is false if the object already has a place.
  bool adopt(const ObjectId& id, const Place& place, bool verified);
  void forget_unpinned();
  const StoredObject* find(const ObjectId& id) const;

  // Of objects that holds and reservations name, each counted once.
  uint64_t held_bytes() const { return held_bytes_; }

 private:
  friend class Pins;

  StoredObject& find_or_add(const ObjectId& id);
  void set_content_bytes(StoredObject& object, uint64_t bytes);

  Volume& volume_;
  std::unordered_map<ObjectId, StoredObject> objects_;
  uint64_t held_bytes_ = 0;
  uint64_t pins_made_ = 0;
};

// Keeps the objects of some pieces, whether or not they have arrived.
class Pins {
 public:
  enum class Strength : uint8_t { kEvictable, kHeld };

  Pins(ObjectTable& table, Strength strength);
  Pins(Pins&&) = default;
  ~Pins();

  // The piece must be valid. Add all of them before another Pins is made.
  void add(const format::Piece& piece);

  bool present() const;
  // Present, synced, and verified since boot.
  bool sound() const;
  std::vector<ObjectId> missing() const;
  std::vector<Place> unverified() const;
  std::vector<Place> unsynced() const;
  std::span<const StoredObject* const> objects() const { return objects_; }

 private:
  std::vector<Place> places_unless(bool (Resident::*state)() const) const;

  ObjectTable& table_;
  Strength strength_;
  uint64_t serial_;
  std::vector<StoredObject*> objects_;
};

}  // namespace tickrec::recorder
