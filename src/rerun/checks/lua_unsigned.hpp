#pragma once

#include <cstdint>
#include <lua.hpp>
#include <optional>
#include <string>

// Lua's integers end at 2^63, and its floats would round a hash or a mask. So a uint64_t from there
// on is an object that compares, calculates and prints as the number that it is.
namespace tickrec::rerun {

constexpr const char* kLiteralFunction = "tickrec_unsigned";

// After the string library, which it teaches to format, pack and unpack such numbers.
void open_unsigned_library(lua_State* lua);
// Lua would read a numeral of 2^63 or more as a negative number or a float. For such a token, this
// is code that gives the object.
std::optional<std::string> as_large_numeral(std::string_view token);
// Whether the first is such an object, and the other that number or, as in C, has its bits.
bool equals_large_unsigned(lua_State* lua, int large, int other);
std::optional<uint64_t> large_unsigned(lua_State* lua, int argument);
void push_unsigned(lua_State* lua, uint64_t value);

}  // namespace tickrec::rerun
