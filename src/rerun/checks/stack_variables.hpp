#pragma once

#include <string_view>

#include "state/types/number.hpp"
#include "state/types/world_view.hpp"

namespace tickrec::rerun {

// For a name such as "main::castle" that has no place in this step's world. It gives the variable
// if the compiler has made it a constant here, and nothing if no thread waits where it is. Throws
// kInvalid if the build has no such variable, or cannot show it.
types::Scalar placeless_stack_variable(const types::WorldView& world, std::string_view name);

}  // namespace tickrec::rerun
