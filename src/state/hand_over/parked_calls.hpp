// A server's threads wait inside functions, whose frames a converted world keeps as they are.
#pragma once

#include "state/compare/build_pair.hpp"
#include "state/types/census.hpp"

namespace tickrec::types {

// Where the patch has that place inside a function. Nothing if it changes the function's length or
// its frame. One that is only tuned is worth trying, since a converted world is judged by its play.
std::optional<uint64_t> same_place_in_patch(BuildPair& builds, uint64_t instruction);
// The variables of those frames that suit the patch, in the world's copies of their stacks.
std::vector<Census::Start> parked_variables(BuildPair& builds, const WorldView& world);
// Throws kRefused if the patch changes such a function, or the type of one of its variables.
void check_parked_calls(BuildPair& builds, const WorldView& world);

}  // namespace tickrec::types
