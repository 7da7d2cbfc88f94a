#pragma once

#include "state/compare/build_pair.hpp"

namespace tickrec::types {

// An enum that a patch renumbers, in both builds. Renumbered #defines and constants count as one,
// and so do the bits that stand for an enum's values, as in `1 << kBow`.
struct Numbering {
  Both<Type> enums;
  std::string name;
  bool is_enum = true;

  std::optional<int64_t> moved(int64_t value) const;
  // Whether a list of these lengths has just one element for each value.
  bool may_index(Both<uint64_t> lengths) const;
  bool may_index(uint64_t length) const { return may_index({length, length}); }
  // Each element's new index in a list that has room for all values, and perhaps more. Those that
  // are to spare take the places that are left. Empty if it has no such room, or a value is gone.
  std::vector<uint64_t> places_in(Both<uint64_t> lengths) const;
};

std::vector<Numbering> numberings_of(const BuildPair& builds);

}  // namespace tickrec::types
