#pragma once

#include <lua.hpp>
#include <optional>

#include "state/types/type.hpp"

// An enum's value keeps its type, so that it compares as it does in the game. It may be kept from
// step to step.
namespace tickrec::rerun {

struct EnumValue {
  const types::Type* type;
  int64_t number;
  bool may_be_a_flag = true;  // See lua_conditions.hpp.
};

void open_enums(lua_State* lua);
// Its type must outlive the check.
void push_enum(lua_State* lua, EnumValue value);
// Null if that is no enum.
const EnumValue* enum_at(lua_State* lua, int index);
// What an enum, a name or a whole number means in `type`. Throws kInvalid for a name that it lacks,
// for another enum, and for any other value.
int64_t number_in_enum(lua_State* lua, int index, const types::Type& type);
// If either of the two operands at the foot of the stack is an enum, both become their numbers in
// it. Throws as number_in_enum() does.
void replace_enums_by_numbers(lua_State* lua);
// If that is an enum, it becomes its first name, or its number if it has none.
void replace_enum_by_name(lua_State* lua, int index);

}  // namespace tickrec::rerun
