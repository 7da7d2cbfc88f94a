#pragma once

#include <lua.hpp>
#include <string>
#include <string_view>

#include "state/types/value.hpp"

// Two values must not pass for what they are not.
//
// C takes 0 for false and Lua for true. So a check may not test a 0 that can be a plain number of
// C's, or masked bits. Any other 0 is true, as it is in the game: an optional's, a script's, an
// enum class's or the check's own. Only `or` may pass one of C's on, as in `counts[id] or 0`. And a
// variable that the check calculates with is no flag, so `last and hp > last` asks whether it is
// there.
//
// An element beyond a list's end is nil, which differs from everything. So a check may not compare
// it with a value, unless it also asks whether it is there.
namespace tickrec::rerun {

constexpr const char* kConditionFunction = "tickrec_condition";

// What the check does with the element that a `[]` gives.
enum class ElementUse : uint8_t { kUnknown, kCompared, kTested };

void open_conditions(lua_State* lua);
// Takes a source that compiles. It gives each condition that may be a 0 to kConditionFunction, and
// lets each key whose use is known be followed by that function and the use. Every line is where it
// was.
std::string with_guarded_conditions(lua_State* lua, std::string_view source);

// Whether the game takes that number or enum for false if it is 0.
bool may_be_a_flag(const types::Value& value);
// That the check has read a 0 that is such. `field` is empty for an element.
void note_false_zero(lua_State* lua, std::string_view field);
// For the condition of an `expect`. Throws kInvalid if that is such a 0, and no guard has seen it.
void refuse_unguarded_zero(lua_State* lua, int condition);

// Given what is between the brackets of a `[]`, before each.
void note_element_use(lua_State* lua);
// After that `[]` has found no element in that list of the game's. Throws kInvalid if it is
// misread.
void refuse_missing_element(lua_State* lua, const types::Value& list, int index);
// Whether the check compares what that key has just given with a value, and never asks if it is
// there.
bool is_compared_unasked(lua_State* lua, int key);

}  // namespace tickrec::rerun
