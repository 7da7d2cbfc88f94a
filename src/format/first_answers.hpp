// The statics of an engine that owns its memory are not in its world, so once it is restored it may
// ask again for what the room read or drew long before. See docs/formats/readings.md.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <tuple>

#include "base/readings.hpp"
#include "format/records.hpp"

namespace tickrec::format {

// Whether a step's readings are those of such an engine. Throws kDamaged.
bool may_ask_again(BytesView readings);

// Picks the first answer to each question out of a session's readings.
class FirstAnswerFilter {
 public:
  // Those of `readings` that no earlier call has given one like, within `most_bytes`. A file's
  // bytes go last. Throws kDamaged.
  Bytes take_new(BytesView readings, size_t most_bytes = SIZE_MAX);

 private:
  std::set<std::tuple<ReadingKind, std::string, uint64_t>> given_;
};

// A BUILD piece of what was first answered by the last of `steps`, which start with the session.
Packed pack_first_answers(BytesView readings, StepRange steps);
// Throws kDamaged.
Bytes unpack_first_answers(const Piece& piece,
                           const std::function<Bytes(const ObjectId&)>& content_of);

}  // namespace tickrec::format
