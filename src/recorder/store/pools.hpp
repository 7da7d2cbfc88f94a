#pragma once

#include <array>
#include <map>
#include <optional>

#include "recorder/store/objects.hpp"

namespace tickrec::recorder {

enum class PoolId : uint64_t {};

// How a paged session needs an object. Each outranks the one before.
enum class Need : uint8_t { kHistory, kBin, kShare };

// Objects that sessions share, such as a map or a build. They stay in memory when those sessions
// are paged out, so they are still counted once, and a new room need not send them again.
class Pool final : public Rewritable {
 public:
  Pool(PoolId id, ObjectTable& objects, const format::Piece& named)
      : id(id), pins(objects, named) {}

  EntryKind entry_kind() const override { return EntryKind::kPool; }
  Bytes encode() const override;

  const PoolId id;
  const Pins pins;

 private:
  friend class Pools;

  uint32_t rows_ = 0;                // That name it.
  std::array<uint32_t, 3> needs_{};  // Of those whose sessions are paged out, by Need.
  std::optional<Pins> held_;
};

// A pool lives for as long as a row of the catalogue names it.
class Pools {
 public:
  Pools(os::Random& random, Volume& volume, ObjectTable& objects)
      : random_(random), volume_(volume), objects_(objects) {}

  // Writes a new one. It goes at the next forget_unnamed(), unless a row names it by then.
  void add(std::span<const ObjectNumber> objects, bool frees_room);
  void adopt(const Place& place, BytesView payload);
  void forget_unnamed();

  const Pool* find(PoolId id) const;
  // Null if it is in none.
  const Pool* of(ObjectNumber object) const;
  // Those that have lost an object.
  std::vector<PoolId> broken() const;
  size_t object_count() const { return pool_of_.size(); }

  // These two add 1 or -1, and ignore a pool that was lost with its record.
  void count_row(PoolId id, int sign);
  void count_need(PoolId id, Need need, TeamNumber team, int sign);

 private:
  Pool& add(PoolId id, const format::Piece& named);
  void erase(PoolId id);

  os::Random& random_;
  Volume& volume_;
  ObjectTable& objects_;
  std::map<PoolId, Pool> pools_;
  boost::unordered_flat_map<ObjectNumber, const Pool*> pool_of_;
  std::vector<PoolId> unnamed_;
};

}  // namespace tickrec::recorder
