// Rule 45. The marks of a session hold much the same pieces, so a hold names them by RANGE pieces:
// some steps, and the hash of the list of their pieces. See docs/formats/ranges.md.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "format/records.hpp"

namespace tickrec::format {

struct RangedHold {
  Hold hold;
  std::vector<Object> lists;  // Of the ranges that it has gained.
};

// The result depends on nothing but the hold, and is the same for a hold that has ranges already.
// So makers and recorders come to the same lists without a word.
RangedHold with_ranges(Hold hold);

// `pieces_of` gives the list that a RANGE piece names.
using PiecesOfRange = std::function<std::vector<Piece>(const ObjectId&)>;
Hold without_ranges(Hold hold, const PiecesOfRange& pieces_of);

Object pack_list(std::span<const Piece> pieces);
// Throws kDamaged. The pieces are not checked.
std::vector<Piece> unpack_list(BytesView object);

}  // namespace tickrec::format
