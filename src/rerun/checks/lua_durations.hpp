#pragma once

#include <array>
#include <cstdint>
#include <lua.hpp>
#include <string_view>

// A std::chrono duration is an operator's operand as its count, which has lost its unit.
namespace tickrec::rerun {

enum class Operation : uint8_t { kComparison, kCalculation };

// For the two operands at the foot of the stack, and their units as types::unit_of() gives them.
// Two counts that are compared are brought to one unit. What a calculation gives has none, so this
// throws kInvalid for a check that calculates and has used several.
void reconcile_units(lua_State* lua, const std::array<std::string_view, 2>& units,
                     Operation operation);

}  // namespace tickrec::rerun
