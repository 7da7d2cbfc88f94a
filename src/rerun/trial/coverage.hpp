#pragma once

#include <optional>

#include "base/step_set.hpp"

namespace tickrec::rerun {

// Rule 47: the steps that a play has shown to be as the live room's, and by what. A pass is derived
// from this, so whatever forgets to play or to compare a step gets none.
struct Coverage {
  StepSet by_hash;      // With the messages.
  StepSet by_values;    // The bytes differ, but no value and no message.
  StepSet by_messages;  // The recorded build played them, but the live room has no hash (rule 9).

  // The first run of `steps` that has no evidence.
  std::optional<StepRange> first_gap_in(StepRange steps) const {
    StepSet rest;
    rest.add(steps);
    rest = rest.without(by_hash).without(by_values).without(by_messages);
    return rest.empty() ? std::nullopt : std::optional(rest.ranges().front());
  }
};

}  // namespace tickrec::rerun
