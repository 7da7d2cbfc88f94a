#pragma once

#include <string>
#include <vector>

#include "state/types/program.hpp"

namespace tickrec::doctor {

// Each word in which two stacks of one game differ, with the function that was last to make a call
// just above it. Lists at most kMostPlaces.
std::vector<std::string> stack_differences(const types::Program& program, BytesView one,
                                           BytesView other);

}  // namespace tickrec::doctor
