#include "rerun/checks/lua_step.hpp"

#include "base/error.hpp"
#include "base/text.hpp"
#include "game/loader/game.hpp"
#include "rerun/checks/lua_plumbing.hpp"
#include "rerun/checks/lua_unsigned.hpp"
#include "rerun/checks/lua_values.hpp"

namespace tickrec::rerun {
namespace {

constexpr std::string_view kActions = "actions", kMessages = "messages";
// The names of metatables, which errors quote.
constexpr const char* kStepType = "a step has number, actions and messages";
constexpr const char* kActionType = "an action has client, kind, sequence and data";
constexpr const char* kMessageType = "a message has client and data";

// A misspelt field must not read as nil.
template <const char* const& Type>
int refuse_field(lua_State* lua) {
  if (lua_type(lua, 2) != LUA_TSTRING) return 0;
  fail(Cause::kInvalid, "there is no field '{}': {}", printable(text_at(lua, 2)), Type);
}

template <const char* const& Type>
void define_record(lua_State* lua) {
  constexpr luaL_Reg kMethods[] = {{"__index", guarded<refuse_field<Type>>}, {}};
  define_type(lua, Type, kMethods);
}

void set_field(lua_State* lua, const char* name, uint64_t value) {
  push_unsigned(lua, value);
  lua_setfield(lua, -2, name);
}

// Sets a field to a list of actions or messages.
template <typename Item>
void set_list(lua_State* lua, const char* name, const std::vector<Item>& items) {
  lua_createtable(lua, static_cast<int>(items.size()), 0);
  lua_Integer index = 0;
  for (const Item& item : items) {
    lua_createtable(lua, 0, 4);
    set_field(lua, "client", item.client);
    if constexpr (std::is_same_v<Item, Action>) {
      set_field(lua, "kind", item.kind);
      set_field(lua, "sequence", item.sequence);
    }
    lua_pushlstring(lua, item.data.data(), item.data.size());
    lua_setfield(lua, -2, "data");
    luaL_setmetatable(lua, std::is_same_v<Item, Action> ? kActionType : kMessageType);
    lua_rawseti(lua, -2, ++index);
  }
  lua_setfield(lua, -2, name);
}

BytesView packed_in(lua_State* lua, int upvalue) {
  size_t size = 0;
  const char* const packed = lua_tolstring(lua, lua_upvalueindex(upvalue), &size);
  return {packed, size};
}

// Into the step that is the first argument, unless it has that list. The upvalues are its packed
// actions and messages.
void unpack_list(lua_State* lua, const char* name) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  lua_pushstring(lua, name);
  const bool is_missing = lua_rawget(lua, 1) == LUA_TNIL;
  lua_pushvalue(lua, 1);
  if (is_missing && name == kActions) set_list(lua, name, unpack_actions(packed_in(lua, 1)));
  if (is_missing && name == kMessages)
    set_list(lua, name, game::unpack_messages(packed_in(lua, 2)));
  lua_pop(lua, 2);
}

// No list waits after this.
void unpack_into_step(lua_State* lua) {
  unpack_list(lua, "actions");
  unpack_list(lua, "messages");
  luaL_getmetatable(lua, kStepType);
  lua_setmetatable(lua, 1);
}

bool names_a_list(lua_State* lua, int key) {
  return lua_type(lua, key) == LUA_TSTRING &&
         (lua_tostring(lua, key) == kActions || lua_tostring(lua, key) == kMessages);
}

int index_step(lua_State* lua) {
  if (!names_a_list(lua, 2)) return refuse_field<kStepType>(lua);
  unpack_list(lua, lua_tostring(lua, 2));
  lua_rawget(lua, 1);
  return 1;
}

int next_of_table(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  lua_settop(lua, 2);
  if (lua_next(lua, 1) != 0) return 2;
  lua_pushnil(lua);
  return 1;
}

int pairs_of_step(lua_State* lua) {
  unpack_into_step(lua);
  lua_pushcfunction(lua, next_of_table);
  lua_pushvalue(lua, 1);
  return 2;
}

// If the first argument is a step whose lists wait. No other table has a `__pairs`.
void unpack_if_step(lua_State* lua) {
  if (luaL_getmetafield(lua, 1, "__pairs") == LUA_TNIL) return;
  lua_pushvalue(lua, 1);
  lua_call(lua, 1, 0);
}

int next_of_any(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  unpack_if_step(lua);
  return next_of_table(lua);
}

int rawget_of_any(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  luaL_checkany(lua, 2);
  if (names_a_list(lua, 2)) unpack_if_step(lua);
  return call_original(lua);
}

}  // namespace

void open_steps(lua_State* lua) {
  define_record<kStepType>(lua);
  define_record<kActionType>(lua);
  define_record<kMessageType>(lua);
  lua_register(lua, "next", guarded<next_of_any>);
  replace_function(lua, LUA_GNAME, "rawget", guarded<rawget_of_any>);
}

// As tables, a step's messages may take more memory than a check has, and its actions more time
// than the check itself. So they wait to be read.
void push_step(lua_State* lua, const Sight& sight) {
  lua_createtable(lua, 0, 3);
  set_field(lua, "number", sight.record.step.number());
  constexpr luaL_Reg kMethods[] = {
      {"__index", guarded<index_step>}, {"__pairs", guarded<pairs_of_step>}, {}};
  lua_createtable(lua, 0, 3);
  set_field(lua, "__metatable", 0);
  const BytesView packed = sight.messages.value_or("");
  lua_pushlstring(lua, sight.record.actions.data(), sight.record.actions.size());
  lua_pushlstring(lua, packed.data(), packed.size());
  luaL_setfuncs(lua, kMethods, 2);
  lua_setmetatable(lua, -2);
}

}  // namespace tickrec::rerun
