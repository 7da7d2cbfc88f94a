#pragma once

#include "state/scripts/live_state.hpp"
#include "state/scripts/script.hpp"

namespace tickrec::scripts {

// Which function of which script each of a state's prototypes was compiled from. A game may give
// its scripts any names, so this goes by their code and lines, and by a name only to tell twins
// apart.
struct Origins {
  using Functions = std::map<uint64_t, const Function*>;  // By the prototype's address.

  std::map<const Script*, Functions> by_script;
  // Those for which that may not be all: the state has code that may be theirs in another form.
  std::set<const Script*> unsure;
};

// `prototypes` are in the order in which they were compiled.
Origins find_origins(const WorldEditor& world, const LiveState& state,
                     const std::vector<uint64_t>& prototypes,
                     std::span<const Script* const> scripts);

}  // namespace tickrec::scripts
