#include "rerun/checks/lua_maps.hpp"

#include "base/error.hpp"
#include "rerun/checks/lua_enums.hpp"
#include "rerun/checks/lua_unsigned.hpp"
#include "rerun/checks/lua_values.hpp"
#include "rerun/checks/wrappers.hpp"
#include "state/types/fingerprint.hpp"

namespace tickrec::rerun {
namespace {

using types::Value;

// In the registry. For each map that this step has searched, a table of its keys' positions.
constexpr const char* kPositions = "tickrec.map_positions";
constexpr int kMap = 1, kWanted = 2;  // A method's arguments.

const Value& map_argument(lua_State* lua) {
  const Value* const map = object_at(lua, kMap);
  if (map == nullptr || !map->type().is_table() || lua_gettop(lua) != kWanted)
    fail(Cause::kInvalid, "write it as in map:get(key), with a colon");
  return *map;
}

bool is_set(const Value& map) { return &map.type().key() == map.type().element; }

Value part_of_entry(const Value& map, uint64_t position, std::string_view name) {
  const Value entry = *map.element(position);
  return is_set(map) ? entry : *entry.field(name);
}

// The value on top becomes one that a Lua table finds again, whichever way it was written.
void make_plain(lua_State* lua, const types::Type& type) {
  const std::optional<uint64_t> bits =
      !type.enumerators.empty() ? number_in_enum(lua, -1, type) : large_unsigned(lua, -1);
  if (!bits) return;
  lua_pop(lua, 1);
  lua_pushinteger(lua, static_cast<lua_Integer>(*bits));
}

void push_positions(lua_State* lua, const Value& map) {
  const auto identity =
      static_cast<lua_Integer>(types::mix(map.address(), reinterpret_cast<uintptr_t>(&map.type())));
  luaL_getsubtable(lua, LUA_REGISTRYINDEX, kPositions);
  if (lua_rawgeti(lua, -1, identity) != LUA_TNIL) return;
  lua_newtable(lua);
  for (uint64_t position = 0; position < map.size(); ++position) {
    push_world_value(lua, part_of_entry(map, position, "first"));
    make_plain(lua, map.type().key());
    lua_pushinteger(lua, static_cast<lua_Integer>(position));
    lua_rawset(lua, -3);
  }
  lua_pushvalue(lua, -1);
  lua_rawseti(lua, -4, identity);
}

bool is_wanted(lua_State* lua, const Value& key) {
  if (key.form() != Value::Form::kPointer && key.holder() == types::Kind::kOpaque &&
      !scalar_behind(key))
    fail(Cause::kInvalid,
         "the keys of this map or set are structs or lists; search it with `each`");
  push_world_value(lua, key);
  const bool is_equal = are_equal(lua, lua_gettop(lua), kWanted);
  lua_pop(lua, 1);
  return is_equal;
}

std::optional<uint64_t> position_of_wanted(lua_State* lua, const Value& map) {
  const types::Type& type = map.type().key();
  const bool has_plain_keys = type.is_number() || type.is_string();
  // As the game converts it.
  if (type.kind == types::Kind::kUint && type.size < sizeof(uint64_t) &&
      lua_isinteger(lua, kWanted) != 0 && lua_tointeger(lua, kWanted) < 0) {
    lua_pushinteger(lua, lua_tointeger(lua, kWanted) & ((lua_Integer{1} << 8 * type.size) - 1));
    lua_replace(lua, kWanted);
  }
  // Even with plain keys the first is compared, which refuses a key of another type.
  for (uint64_t position = 0; position < map.size(); ++position) {
    if (is_wanted(lua, part_of_entry(map, position, "first"))) return position;
    if (!has_plain_keys) continue;
    push_positions(lua, map);
    const Value* const pointer = object_at(lua, kWanted);
    pointer != nullptr ? push_world_value(lua, scalar_behind(*pointer))
                       : lua_pushvalue(lua, kWanted);
    if (lua_isnil(lua, -1))
      fail(Cause::kInvalid, "this map or set needs a number or a text as a key");
    make_plain(lua, type);
    if (lua_rawget(lua, -2) == LUA_TNIL) break;
    return lua_tointeger(lua, -1);
  }
  return std::nullopt;
}

int get(lua_State* lua) {
  const Value& map = map_argument(lua);
  if (map.type().has_equal_keys)
    fail(Cause::kInvalid, "a multimap or multiset may have a key twice; use :has(key) or `each`");
  const std::optional<uint64_t> position = position_of_wanted(lua, map);
  push_world_value(
      lua, position ? std::optional(part_of_entry(map, *position, "second")) : std::nullopt);
  return 1;
}

int has(lua_State* lua) {
  lua_pushboolean(lua, static_cast<int>(position_of_wanted(lua, map_argument(lua)).has_value()));
  return 1;
}

int at(lua_State* lua) {
  const Value& map = map_argument(lua);
  push_world_value(lua, map.element(luaL_checkinteger(lua, kWanted)));
  return 1;
}

}  // namespace

int index_map(lua_State* lua) {
  const std::string_view name = lua_type(lua, 2) == LUA_TSTRING ? text_at(lua, 2) : "";
  for (const luaL_Reg& method :
       {luaL_Reg{"get", guarded<get>}, {"has", guarded<has>}, {"at", guarded<at>}}) {
    if (name != method.name) continue;
    lua_pushcfunction(lua, method.func);
    return 1;
  }
  fail(Cause::kInvalid,
       "this is a map or a set of the game's: write map:get(key) for a key's value, map:has(key), "
       "or "
       "map:at(position) for an entry");
}

void forget_maps(lua_State* lua) {
  lua_pushnil(lua);
  lua_setfield(lua, LUA_REGISTRYINDEX, kPositions);
}

}  // namespace tickrec::rerun
