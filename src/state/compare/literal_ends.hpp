#pragma once

#include <vector>

#include "state/types/program.hpp"

namespace tickrec::types {

// A literal has no symbol, and may have zeros in it. It is taken to end with its piece, or where
// the build refers to something else.
class LiteralEnds {
 public:
  // `program` must outlive it.
  explicit LiteralEnds(const Program& program);

  // The literal from that address on, if it has more after a zero. Otherwise empty, as it is for a
  // build that has no table of pieces.
  BytesView with_inner_zero(uint64_t address) const;

 private:
  const Program& program_;
  std::vector<uint64_t> ends_;  // In order.
};

}  // namespace tickrec::types
