#include "recorder/store/piece_lists.hpp"

#include "format/hold_ranges.hpp"
#include "recorder/store/requests.hpp"

namespace tickrec::recorder {

using format::Piece;

void NumberedPieces::add(Piece piece, const ObjectTable& objects) {
  Bytes numbers;
  for (const Bytes& id : piece.objects())
    ByteWriter(numbers).fixed(objects.number_of(ObjectId(id)).value());
  piece.clear_objects();
  piece.add_objects(std::move(numbers));
  ByteWriter(packed_).sized(piece.SerializeAsString());
}

std::vector<Piece> NumberedPieces::unpack(const ObjectTable& objects, Seen* seen) const {
  std::vector<Piece> pieces;
  for (ByteReader in(packed_); !in.done();) {
    const BytesView packed = in.sized();
    if (seen != nullptr && !seen->insert(packed).second) continue;
    Piece& piece = pieces.emplace_back(format::parse<Piece>(packed, "a piece"));
    const Bytes numbers = std::move(*piece.mutable_objects(0));
    piece.clear_objects();
    for (ByteReader number(numbers); !number.done();)
      piece.add_objects(objects.at(number.fixed<ObjectNumber>()).id.bytes());
  }
  return pieces;
}

void PieceSums::add(const Piece& piece) {
  if (piece.kind() == Piece::RANGE) return;
  const StepRange steps = format::to_range(piece.steps());
  coverage.add(piece.kind(), steps);
  bytes += piece.bytes();
  if (piece.kind() != Piece::BUILD) reach = reach.spanning(steps);
  if (piece.kind() == Piece::BASE) largest_base_bytes = std::max(largest_base_bytes, piece.bytes());
}

void PieceSums::add(const PieceSums& other) {
  coverage.add(other.coverage);
  bytes += other.bytes;
  reach = {std::min(reach.first, other.reach.first), std::max(reach.last, other.reach.last)};
  largest_base_bytes = std::max(largest_base_bytes, other.largest_base_bytes);
}

PieceList::PieceList(const format::Object& list, std::span<const Piece> pieces,
                     ObjectTable& objects)
    : id(list.id()), object_bytes(list.size()), pins(objects, pieces) {
  for (const Piece& piece : pieces) {
    pieces_.add(piece, objects);
    sums.add(piece);
  }
  pieces_.shrink();
}

format::Object PieceList::object() const {
  format::Object list = format::pack_list(pieces());
  TICKREC_ASSERT(list.id() == id);
  return list;
}

std::shared_ptr<const PieceList> PieceLists::add(const format::Object& list) {
  if (auto known = find(list.id())) return known;
  const std::vector<Piece> pieces = checked_list(list);
  const auto forget = [this](const PieceList* unused) {
    lists_.erase(unused->id);
    delete unused;
  };
  std::shared_ptr<const PieceList> added(new PieceList(list, pieces, objects_), forget);
  lists_.emplace(list.id(), added);
  return added;
}

std::shared_ptr<const PieceList> PieceLists::find(const ObjectId& id) const {
  const auto found = lists_.find(id);
  return found == lists_.end() ? nullptr : found->second.lock();
}

std::optional<SharedLists> PieceLists::of(const format::Hold& hold) const {
  SharedLists lists;
  for (const Piece& piece : hold.pieces()) {
    if (piece.kind() != Piece::RANGE) continue;
    if (lists.emplace_back(find(ObjectId(piece.objects(0)))) == nullptr) return std::nullopt;
  }
  return lists;
}

}  // namespace tickrec::recorder
