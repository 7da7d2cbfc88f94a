#pragma once

#include <lua.hpp>
#include <string>
#include <string_view>

namespace tickrec::rerun {

// Lua asks no metamethod what an object is as a key, so `t[key]` is compiled as `t[THIS(key)]`.
constexpr const char* kKeyFunction = "tickrec_key";

// A check as it is compiled: with its large numerals as lua_unsigned.hpp has them, its `==` and
// `~=` as lua_equality.hpp does, its tables as lua_own_tables.hpp does, its conditions as
// lua_conditions.hpp does, and its keys as above. Every line is where it was.
std::string adapted_source(lua_State* lua, std::string_view written);

}  // namespace tickrec::rerun
