#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <ranges>
#include <span>
#include <vector>

#include "format/records.hpp"
#include "recorder/disk/volume.hpp"

namespace tickrec::recorder {

// Names a team for as long as the recorder runs. The marks of no known team have the first.
enum class TeamNumber : uint16_t {};

// An object that something here names. It is not placed() until it arrives, or once it is lost.
// These are much of a recorder's memory, so each byte here counts.
struct StoredObject : Resident {
  explicit StoredObject(const ObjectId& id) : id(id) {}

  uint8_t kind = format::Piece::KIND_UNKNOWN;  // Of the first piece that named it.
  bool being_pinned = false;                   // Lets one Pins name it only once.
  uint32_t content_bytes = 0;                  // An estimate until it has arrived.
  uint32_t pins = 0;
  uint32_t held_pins = 0;
  ObjectId id;
  TeamNumber team{};  // Of the first hold within the share that named it.

  // What it takes on disk.
  uint64_t footprint() const;
};

// Names an object in an eighth of the bytes of its id, for as long as it is pinned.
enum class ObjectNumber : uint32_t {};

// Every object, once. An object lives exactly as long as some Pins names it, so holding and
// evicting cannot race (rule 10): each is a change of one count, on one thread.
class ObjectTable {
 public:
  enum class Arrival : uint8_t { kStream, kHold, kRepair };

  // While one lives, new pins are those of a table, which says where its objects are. Any other pin
  // wakes the object's segment, since a restart must then find the object by itself.
  class FromTable {
   public:
    explicit FromTable(ObjectTable& table) : table_(table) { table_.is_from_table_ = true; }
    FromTable(const FromTable&) = delete;
    ~FromTable() { table_.is_from_table_ = false; }

   private:
    ObjectTable& table_;
  };

  explicit ObjectTable(Volume& volume) : volume_(volume) {}
  ObjectTable(const ObjectTable&) = delete;

  // Writes those that are pinned and not yet here, and ignores the rest.
  void put(std::span<const format::Object> objects, Arrival arrival);
  // What put() would write at most.
  uint64_t cost(std::span<const format::Object> objects) const;
  // About what the rest of `piece` would take, by the size that it states.
  uint64_t missing_bytes(const format::Piece& piece) const;
  // Verified content for each id, or nothing where the object is not here. Throws kInvalid if they
  // would not fit one message.
  os::Task<std::vector<Bytes>> read(std::vector<ObjectId> ids);

  bool has(const ObjectId& id) const;
  bool has_all(const format::Piece& piece) const;

  // For recovery. adopt() is false if the object already has a place.
  bool adopt(const ObjectId& id, const Place& place, bool verified);
  void keep_unpinned() { keeps_unpinned_ = true; }  // Until the next.
  void forget_unpinned();
  void forget_unpinned(std::span<const ObjectId> ids);
  // Those of them that are held were verified before they were paged out.
  void trust_held(std::span<const ObjectId> ids);
  size_t size() const { return numbers_.size(); }
  const StoredObject* find(const ObjectId& id) const;
  std::optional<ObjectNumber> number_of(const ObjectId& id) const;
  const StoredObject& at(ObjectNumber number) const {
    return objects_[static_cast<size_t>(number)];
  }

  // Of objects that holds and reservations name, each counted once.
  uint64_t held_bytes() const { return held_bytes_; }
  // Of those of them that no hold within the share names.
  uint64_t outside_share_bytes() const { return outside_share_bytes_; }
  uint32_t pins_within_share(const StoredObject& object) const;
  // What a team has within the share: its objects, and whatever else was charged to it.
  uint64_t bytes_of(TeamNumber team) const;
  void charge(TeamNumber team, int64_t bytes);

 private:
  friend class Pins;

  // Hashes and compares numbers by their objects' ids, so that the set has no second copy of those.
  struct ById {
    using is_transparent = void;

    static BytesView id(const ObjectId& id) { return id.view(); }
    BytesView id(ObjectNumber number) const { return table->at(number).id.view(); }
    size_t operator()(const auto& key) const { return std::hash<ObjectId>()(ObjectId(id(key))); }
    bool operator()(const auto& a, const auto& b) const { return id(a) == id(b); }

    const ObjectTable* table;
  };

  StoredObject& change(ObjectNumber number) { return objects_[static_cast<size_t>(number)]; }
  ObjectNumber find_or_add(const ObjectId& id);
  void erase(ObjectNumber number);
  void set_content_bytes(StoredObject& object, uint64_t bytes);
  void change_held_pins(StoredObject& object, int all, int outside_share, TeamNumber team);
  // Adds it to the totals, or with -1 takes it out of them.
  void count(const StoredObject& object, int sign);

  Volume& volume_;
  std::deque<StoredObject> objects_;  // By number. They never move.
  std::vector<ObjectNumber> unused_;
  boost::unordered_flat_set<ObjectNumber, ById, ById> numbers_{0, ById{this}, ById{this}};
  uint64_t held_bytes_ = 0;
  uint64_t outside_share_bytes_ = 0;
  std::vector<uint64_t> team_bytes_;
  bool keeps_unpinned_ = false;
  bool is_from_table_ = false;
  // Of each object's `held_pins`. Most objects have none, so it is not in StoredObject.
  boost::unordered_flat_map<const StoredObject*, uint32_t> pins_outside_share_;
};

// Keeps the objects of some pieces, whether or not they have arrived.
class Pins {
 public:
  // The pieces must be valid.
  Pins(ObjectTable& table, const format::Piece& piece);
  Pins(ObjectTable& table, std::span<const format::Piece> pieces);
  // With all that `listed` pin.
  Pins(ObjectTable& table, const format::Hold& hold, std::span<const Pins* const> listed,
       TeamNumber team);
  // Holds all that `other` pins.
  Pins(ObjectTable& table, const Pins& other, TeamNumber team);
  Pins(Pins&& other) noexcept;
  ~Pins();

  // Of a hold's.
  void set_outside_share(bool outside);
  // Of a hold's, once its team is known.
  void set_team(TeamNumber team);
  TeamNumber team() const { return team_; }
  bool is_outside_share() const { return strength_ == Strength::kHeldOutsideShare; }

  bool present() const;
  // Present, synced, and verified since boot.
  bool sound() const;
  std::vector<ObjectId> missing() const;
  std::vector<Place> unverified() const;
  std::vector<Place> unsynced() const;
  // Each once, in the order in which the pieces name them.
  std::span<const ObjectNumber> numbers() const {
    return {count_ <= kFew ? few_.data() : many_, count_};
  }
  auto objects() const {
    return numbers() |
           std::views::transform([this](ObjectNumber number) { return &table_.at(number); });
  }
  const ObjectTable& table() const { return table_; }

 private:
  enum class Strength : uint8_t { kEvictable, kHeld, kHeldOutsideShare };
  // Most pieces have one object, and then a vector would take more than all the rest.
  static constexpr size_t kFew = 2;

  void add(const format::Piece& piece, std::vector<ObjectNumber>& numbers);
  // False if it has the object already.
  bool add(ObjectNumber number, std::vector<ObjectNumber>& numbers);
  void finish(const std::vector<ObjectNumber>& numbers);
  std::vector<Place> places_unless(bool (Resident::*state)() const) const;

  ObjectTable& table_;
  union {
    std::array<ObjectNumber, kFew> few_{};
    ObjectNumber* many_;
  };
  uint32_t count_ = 0;
  Strength strength_;
  TeamNumber team_{};
};

}  // namespace tickrec::recorder
