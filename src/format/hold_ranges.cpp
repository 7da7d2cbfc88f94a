#include "format/hold_ranges.hpp"

#include <algorithm>
#include <ranges>
#include <span>

#include "base/limits.hpp"

namespace tickrec::format {
namespace {

constexpr uint8_t kListVersion = 1;
// A lead-up is then about 22 ranges, and the newest log, which is in none, about 16 runs.
constexpr uint64_t kSecondsInRange = 32;
// Under this, a list's own entry on disk would take more than the list saves.
constexpr size_t kLeastListBytes = 256;

// What other holds have too. Those from before `window` are read by their pieces.
bool may_have_ranges(const Hold& hold) {
  return hold.has_window() && (is_window(hold.purpose()) || hold.purpose() == Hold::LEAD_UP);
}

template <typename Pieces>
Bytes encode_list(const Pieces& pieces) {
  Bytes content(1, static_cast<char>(kListVersion));
  Bytes one;
  for (const Piece& piece : pieces) {
    piece.SerializeToString(&one);
    ByteWriter(content).sized(one);
  }
  return content;
}

template <typename Pieces>
Piece range_of(const Pieces& pieces, const Object& list) {
  StepRange steps = to_range(pieces.begin()->steps());
  for (const Piece& piece : pieces) steps = steps.spanning(to_range(piece.steps()));
  return pack(Piece::RANGE, steps, {list}).piece;
}

}  // namespace

RangedHold with_ranges(Hold hold) {
  if (!may_have_ranges(hold)) return {std::move(hold), {}};
  const uint64_t steps_in_range = kSecondsInRange * std::max(hold.session().steps_per_second(), 1U);
  const auto group_of = [&](const Piece& piece) {
    return std::pair(piece.kind(), piece.steps().last() / steps_in_range);
  };
  google::protobuf::RepeatedPtrField<Piece> pieces;
  pieces.Swap(hold.mutable_pieces());
  std::vector<Object> lists;
  for (auto first = pieces.begin(); first != pieces.end();) {
    const auto end = std::find_if(first, pieces.end(), [&](const Piece& piece) {
      return group_of(piece) != group_of(*first);
    });
    const std::ranges::subrange group(std::exchange(first, end), end);
    const Piece::Kind kind = group.begin()->kind();
    // The next press will have more of the newest log.
    const bool is_newest_log = kind == Piece::LOG && end == pieces.end();
    Bytes list = kind == Piece::RANGE || is_newest_log ? Bytes() : encode_list(group);
    if (list.size() < kLeastListBytes || list.size() > limits::kObjectBytes) {
      for (Piece& piece : group) *hold.add_pieces() = std::move(piece);
    } else {
      *hold.add_pieces() = range_of(group, lists.emplace_back(std::move(list)));
    }
  }
  return {std::move(hold), std::move(lists)};
}

Hold without_ranges(Hold hold, const PiecesOfRange& pieces_of) {
  google::protobuf::RepeatedPtrField<Piece> ranged;
  ranged.Swap(hold.mutable_pieces());
  for (Piece& piece : ranged) {
    if (piece.kind() != Piece::RANGE) {
      *hold.add_pieces() = std::move(piece);
      continue;
    }
    for (Piece& listed : pieces_of(ObjectId(piece.objects(0))))
      *hold.add_pieces() = std::move(listed);
  }
  return hold;
}

Object pack_list(std::span<const Piece> pieces) { return Object(encode_list(pieces)); }

std::vector<Piece> unpack_list(BytesView object) {
  ByteReader in(object);
  if (const auto version = in.fixed<uint8_t>(); version != kListVersion) {
    fail(Cause::kDamaged,
         "this list of pieces has format {}, and this tickrec reads {}; upgrade it", version,
         kListVersion);
  }
  std::vector<Piece> pieces;
  while (!in.done()) pieces.push_back(parse<Piece>(in.sized(), "a listed piece"));
  return pieces;
}

}  // namespace tickrec::format
