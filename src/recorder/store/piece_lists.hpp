#pragma once

#include <memory>
#include <unordered_map>

#include "recorder/store/coverage.hpp"
#include "recorder/store/objects.hpp"

namespace tickrec::recorder {

// Pieces as they are kept in memory. They name their objects by number, so those must stay pinned.
class NumberedPieces {
 public:
  void add(format::Piece piece, const ObjectTable& objects);
  void shrink() { packed_.shrink_to_fit(); }

  // Those that are not `seen`, to which it adds views of this. The holds of a long session name the
  // same pieces thousands of times, and to unpack them all takes seconds.
  using Seen = boost::unordered_flat_set<BytesView, std::hash<BytesView>>;
  std::vector<format::Piece> unpack(const ObjectTable& objects, Seen* seen = nullptr) const;

 private:
  Bytes packed_;  // Each after its length. It has one "object": all its numbers, end to end.
};

// What some pieces of a hold add up to.
struct PieceSums {
  void add(const format::Piece& piece);
  void add(const PieceSums& other);

  Coverage coverage;
  StepRange reach{Step(UINT64_MAX), Step()};  // Of all but the build.
  uint64_t bytes = 0;
  uint64_t largest_base_bytes = 0;
};

// What a RANGE piece stands for. The copies that name it share it, and it goes with the last.
class PieceList {
 public:
  PieceList(const format::Object& list, std::span<const format::Piece> pieces,
            ObjectTable& objects);

  std::vector<format::Piece> pieces() const { return pieces_.unpack(pins.table()); }
  // It is stored as an object, and can be written again from here.
  format::Object object() const;

  const ObjectId id;
  const uint32_t object_bytes;
  const Pins pins;
  PieceSums sums;

 private:
  NumberedPieces pieces_;
};

// The lists of one hold's ranges, in order.
using SharedLists = std::vector<std::shared_ptr<const PieceList>>;

// Every list that is in use, once (rule 45). It must outlive them.
class PieceLists {
 public:
  explicit PieceLists(ObjectTable& objects) : objects_(objects) {}

  // Throws kInvalid unless it is a list of pieces that a hold may have.
  std::shared_ptr<const PieceList> add(const format::Object& list);
  std::shared_ptr<const PieceList> find(const ObjectId& id) const;
  // Nothing if one of them is not here.
  std::optional<SharedLists> of(const format::Hold& hold) const;

 private:
  ObjectTable& objects_;
  std::unordered_map<ObjectId, std::weak_ptr<const PieceList>> lists_;
};

}  // namespace tickrec::recorder
