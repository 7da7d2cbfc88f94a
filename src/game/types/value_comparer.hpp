#pragma once

#include <set>
#include <vector>

#include "game/types/compared_worlds.hpp"
#include "game/types/comparison.hpp"
#include "game/types/pairing.hpp"

namespace tickrec::types {

// Values that lie side by side in both worlds.
struct Run {
  const Match* match;
  uint64_t original;
  uint64_t patched;
  uint64_t count;

  auto operator<=>(const Run&) const = default;
};

// Fills in `found.values`. `equal_tables` carries over from one call to the next: it holds the
// large tables that were equal, of which only the changed parts need a second look.
void compare_values(ComparedWorlds& worlds, const Pairing& pairing, std::set<Run>& equal_tables,
                    Differences& found);

Differences compare_values_once(const WorldView& original, const WorldView& patched);

}  // namespace tickrec::types
