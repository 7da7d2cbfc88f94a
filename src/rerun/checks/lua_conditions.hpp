#pragma once

#include <lua.hpp>
#include <string>
#include <string_view>

// C takes 0 for false and Lua for true, and a check's number does not say whose it is. So no check
// may test a 0 for its truth. Only `or` may pass one on, as in `counts[id] or 0`. And a
// variable that the check calculates with is no flag, so `last and hp > last` asks whether it is
// there.
namespace tickrec::rerun {

constexpr const char* kConditionFunction = "tickrec_condition";
constexpr const char* kConditionMark = "tickrec_negated";

// Throws kInvalid if that is a 0, or an enum of that number.
void refuse_zero(lua_State* lua, int condition);
// A source that compiles, with each operand that `if`, `elseif`, `while`, `until`, `not` or `and`
// tests passed through refuse_zero(). Every line is where it was.
std::string with_guarded_conditions(std::string_view source);
void open_conditions(lua_State* lua);

}  // namespace tickrec::rerun
