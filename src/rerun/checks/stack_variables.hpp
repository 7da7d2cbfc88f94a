#pragma once

#include <string_view>

#include "state/types/world_view.hpp"

namespace tickrec::rerun {

// For a name such as "main::castle" that the world lacks in this step. That is nil only if no
// thread waits where the variable is. Throws kInvalid if the build has no such variable, or cannot
// show it.
void require_absent_stack_variable(const types::WorldView& world, std::string_view name);

}  // namespace tickrec::rerun
