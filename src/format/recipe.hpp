// A session's recipe is its build, seed, config and set-up readings, from which the game can make
// step 0 again. A RECIPE piece stands in for a first base: docs/formats/recipe.md.
#pragma once

#include <chrono>

#include "base/step_record.hpp"
#include "format/records.hpp"

namespace tickrec::format {

// Whether its room made step 0 itself.
bool has_recipe(const SessionInfo& session);
// About how much processor time it takes to make step 0, and then to pack and store `key_bytes`.
std::chrono::microseconds time_to_make(const SessionInfo& session, uint64_t key_bytes);
// Whether a reader could wait for all of its first base to be made.
bool may_be_only_a_recipe(const SessionInfo& session);

Packed pack_recipe(StateHash of_step_0);
// Throws kDamaged.
StateHash hash_in_recipe(BytesView object);

}  // namespace tickrec::format
