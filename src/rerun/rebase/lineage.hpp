#pragma once

#include <cstdlib>

#include "protocol/edit_keys.hpp"

namespace tickrec::rerun {

// Where a mark stands in a line of marks, each of which was rebased from the one before.
struct Lineage {
  std::string first_mark;  // In hex.
  uint64_t rebases = 0;    // Since that one.
};

// `mark` is its whole id, in hex.
inline Lineage lineage_of(const std::string& mark, const protocol::EditValues& edits) {
  const std::string first = protocol::value_of(edits, protocol::kRebasedFromKey);
  const std::string rebases = protocol::value_of(edits, protocol::kRebasesKey);
  return {first.empty() ? mark : first, std::strtoull(rebases.c_str(), nullptr, 10)};
}

}  // namespace tickrec::rerun
