#pragma once

#include <map>
#include <set>
#include <vector>

#include "state/types/world_view.hpp"

namespace tickrec::scripts {

// The code that a Lua state can still run, by address. Weak tables and finalisers count as ways to
// it.
struct LiveObjects {
  // A value that leads to a closure.
  struct Reference {
    uint64_t holder;
    uint64_t place;
  };

  std::map<uint64_t, std::vector<Reference>> closures;
  std::set<uint64_t> keys;           // The closures among those that a table has as a key.
  std::vector<uint64_t> prototypes;  // In the order in which they were compiled.
  std::vector<uint64_t> threads;
};

// `state` is the address of a layout::State. Throws kDamaged.
LiveObjects find_live_objects(const types::WorldView& world, uint64_t state);

// Those of `closures` whose address the world keeps as a light userdata, or outside Lua's own
// memory.
std::set<uint64_t> known_by_address(const types::WorldView& world, uint64_t state,
                                    const std::set<uint64_t>& closures);

}  // namespace tickrec::scripts
