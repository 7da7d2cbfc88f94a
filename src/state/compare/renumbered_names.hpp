#pragma once

#include "state/types/both.hpp"
#include "state/types/catalogue.hpp"

namespace tickrec::types {

// A #define or a constant that is one of a numbered list, and that a patch gives another number.
struct RenumberedName {
  std::string name;
  Both<int64_t> numbers;

  // Whether an integer that has these values may mean the same in both builds.
  bool may_explain(Both<int64_t> values) const;
};

// A tuned number and a renumbered one look alike in a world. The sign of the second is that its old
// number has gone to a neighbour, just as far away in the list as the numbers are apart.
std::vector<RenumberedName> find_renumbered_names(const Catalogue& original,
                                                  const Catalogue& patched);

}  // namespace tickrec::types
