#include "rerun/checks/lua_own_tables.hpp"

#include "base/error.hpp"
#include "base/text.hpp"
#include "rerun/checks/lua_plumbing.hpp"
#include "rerun/checks/lua_values.hpp"

namespace tickrec::rerun {
namespace {

// In the registry. For a key, it has the other ways to write it, each with its Sort. That table
// also has the types as which the key was read, by their address.
constexpr const char* kSpellings = "tickrec.spellings";

// A byte or a bool is often just what it reads as.
enum class Sort : uint8_t { kEnum, kChar, kByte, kBool };

void push_spellings_of(lua_State* lua, int key) {
  lua_getfield(lua, LUA_REGISTRYINDEX, kSpellings);
  lua_pushvalue(lua, key);
  if (lua_rawget(lua, -2) == LUA_TNIL) {
    lua_pop(lua, 1);
    lua_newtable(lua);
    lua_pushvalue(lua, key);
    lua_pushvalue(lua, -2);
    lua_rawset(lua, -4);
  }
  lua_remove(lua, -2);
}

void add_spelling(lua_State* lua, int key, int other, Sort sort) {
  push_spellings_of(lua, key);
  lua_pushvalue(lua, other);
  if (lua_rawget(lua, -2) == LUA_TNIL || sort != Sort::kByte) {
    lua_pushvalue(lua, other);
    lua_pushinteger(lua, static_cast<lua_Integer>(sort));
    lua_rawset(lua, -4);
  }
  lua_pop(lua, 2);
}

// The other is on top, and is popped.
void pair_with(lua_State* lua, int key, Sort sort) {
  const int other = lua_gettop(lua);
  add_spelling(lua, key, other, sort);
  if (sort == Sort::kEnum || sort == Sort::kChar) add_spelling(lua, other, key, sort);
  lua_pop(lua, 1);
}

bool is_first_read(lua_State* lua, int key, const types::Type& type) {
  push_spellings_of(lua, key);
  const bool is_first = lua_rawgetp(lua, -1, &type) == LUA_TNIL;
  if (is_first) {
    lua_pushboolean(lua, 1);
    lua_rawsetp(lua, -3, &type);
  }
  lua_pop(lua, 2);
  return is_first;
}

// Whether the table's keys show that it is one of ids, say, which a byte or a bool may just miss.
bool is_keyed_by_numbers(lua_State* lua, int table, Sort sort) {
  for (lua_pushnil(lua); lua_next(lua, table) != 0; lua_pop(lua, 1)) {
    if (lua_type(lua, -2) != LUA_TNUMBER) continue;
    if (const lua_Number key = lua_tonumber(lua, -2); sort == Sort::kBool && (key == 0 || key == 1))
      continue;
    lua_pop(lua, 2);
    return true;
  }
  return false;
}

std::string shown(lua_State* lua, int key) {
  const std::string text = printable(luaL_tolstring(lua, key, nullptr));
  lua_pop(lua, 1);
  return lua_type(lua, key) == LUA_TSTRING ? "'" + text + "'" : text;
}

std::string_view advice_on(Sort sort) {
  if (sort == Sort::kEnum)
    return "as a key an enum is its first name, so use that, or write .value";
  if (sort == Sort::kBool) return "a bool reads as true or false, so use those as the keys";
  return "a char reads as a number, so use string.byte or string.char";
}

// Given a table, and a key that it lacks. Its upvalue is the table of spellings.
int refuse_key_of_other_spelling(lua_State* lua) {
  refuse_old_part(lua, 2);
  lua_pushvalue(lua, 2);
  if (lua_rawget(lua, lua_upvalueindex(1)) == LUA_TNIL) return 1;
  constexpr int kOthers = 3, kOther = 4, kItsSort = 5;
  for (lua_pushnil(lua); lua_next(lua, kOthers) != 0; lua_settop(lua, kOther)) {
    lua_pushvalue(lua, kOther);
    if (lua_rawget(lua, 1) == LUA_TNIL) continue;
    // A set that also lists its members, or a map in both directions.
    if (lua_type(lua, -1) == lua_type(lua, 2) && lua_rawget(lua, 1) != LUA_TNIL) continue;
    const auto sort = static_cast<Sort>(lua_tointeger(lua, kItsSort));
    if ((sort == Sort::kByte || sort == Sort::kBool) && is_keyed_by_numbers(lua, 1, sort)) continue;
    fail(Cause::kInvalid,
         "this table has no key {}, but has {}, which is the same to the game: {}. If they are two "
         "keys, use rawget",
         shown(lua, 2), shown(lua, kOther), advice_on(sort));
  }
  return 0;
}

// Its upvalue is the metatable.
int adopt_table(lua_State* lua) {
  if (!lua_istable(lua, 2)) return luaL_error(lua, "attempt to perform arithmetic on a boolean");
  lua_pushvalue(lua, lua_upvalueindex(1));
  lua_setmetatable(lua, 2);
  return 1;
}

// `getmetatable`. A check cannot give a table one, so it sees none.
int metatable_of(lua_State* lua) {
  luaL_checkany(lua, 1);
  if (!lua_istable(lua, 1)) return call_original(lua);
  lua_pushnil(lua);
  return 1;
}

}  // namespace

void open_own_tables(lua_State* lua) {
  lua_pushboolean(lua, 1);
  lua_getmetatable(lua, -1);
  lua_newtable(lua);
  luaL_getsubtable(lua, LUA_REGISTRYINDEX, kSpellings);
  lua_pushcclosure(lua, guarded<refuse_key_of_other_spelling>, 1);
  lua_setfield(lua, -2, "__index");
  lua_pushcclosure(lua, adopt_table, 1);
  lua_setfield(lua, -2, "__pow");
  lua_pop(lua, 2);
  replace_function(lua, LUA_GNAME, "getmetatable", metatable_of);
}

void note_spellings(lua_State* lua, const types::Type& type) {
  const int key = lua_gettop(lua);
  const bool is_name = type.kind == types::Kind::kEnum && lua_type(lua, key) == LUA_TSTRING;
  const bool is_bool = type.kind == types::Kind::kBool && lua_isboolean(lua, key);
  if (!(is_name || is_bool || type.is_byte()) || !is_first_read(lua, key, type)) return;
  if (is_bool) {
    lua_pushinteger(lua, lua_toboolean(lua, key));
    return pair_with(lua, key, Sort::kBool);
  }
  if (!is_name) {
    const auto letter = static_cast<char>(lua_tointeger(lua, key));
    lua_pushlstring(lua, &letter, 1);
    return pair_with(lua, key, type.is_character ? Sort::kChar : Sort::kByte);
  }
  const std::string_view first = lua_tostring(lua, key);
  const int64_t* const value = type.enumerator_value(first);
  if (value == nullptr) return;
  lua_pushinteger(lua, *value);
  pair_with(lua, key, Sort::kEnum);
  for (const auto& [name, number] : type.enumerators) {
    if (number != *value || name == first) continue;
    lua_pushstring(lua, name.c_str());
    pair_with(lua, key, Sort::kEnum);
  }
}

}  // namespace tickrec::rerun
