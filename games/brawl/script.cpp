#include "brawl/script.hpp"

#include <array>

namespace brawl {
namespace {

Field*& field_of(lua_State* lua) { return *static_cast<Field**>(lua_getextraspace(lua)); }

uint32_t id_at(lua_State* lua, int at) { return static_cast<uint32_t>(luaL_checkinteger(lua, at)); }

cpVect vector_at(lua_State* lua, int at) {
  return {luaL_checknumber(lua, at), luaL_checknumber(lua, at + 1)};
}

// The entity that a function's first argument names.
Entity& subject(lua_State* lua) {
  const auto found = field_of(lua)->entities.find(id_at(lua, 1));
  luaL_argcheck(lua, found != field_of(lua)->entities.end(), 1, "no such entity");
  return found->second;
}

int spawn(lua_State* lua) {
  static constexpr std::array<const char*, 5> kKinds{"tank", "drone", "crate", "shot", nullptr};
  const auto kind = static_cast<Kind>(luaL_checkoption(lua, 1, nullptr, kKinds.data()));
  lua_pushinteger(lua, field_of(lua)->spawn(kind, vector_at(lua, 2), vector_at(lua, 4)));
  return 1;
}

int remove(lua_State* lua) {
  subject(lua);
  field_of(lua)->remove(id_at(lua, 1));
  return 0;
}

int locate(lua_State* lua) {
  const Entity& entity = subject(lua);
  lua_pushnumber(lua, entity.x);
  lua_pushnumber(lua, entity.y);
  return 2;
}

int accelerate(lua_State* lua) {
  cpBody* body = subject(lua).body;
  cpBodySetVelocity(body, cpBodyGetVelocity(body) + vector_at(lua, 2));
  return 0;
}

int hurt(lua_State* lua) {
  lua_pushboolean(lua, static_cast<int>(--subject(lua).health <= 0));
  return 1;
}

int send(lua_State* lua) {
  tickrec::send_message(id_at(lua, 1), luaL_checkstring(lua, 2));
  return 0;
}

}  // namespace

Script::Script(Field& field, uint64_t seed) {
  field_of(lua) = &field;
  luaL_requiref(lua, LUA_GNAME, luaopen_base, 1);
  luaL_requiref(lua, LUA_COLIBNAME, luaopen_coroutine, 1);
  luaL_requiref(lua, LUA_MATHLIBNAME, luaopen_math, 1);
  luaL_requiref(lua, LUA_STRLIBNAME, luaopen_string, 1);
  lua_settop(lua, 0);
  lua_register(lua, "spawn", spawn);
  lua_register(lua, "remove", remove);
  lua_register(lua, "locate", locate);
  lua_register(lua, "accelerate", accelerate);
  lua_register(lua, "hurt", hurt);
  lua_register(lua, "send", send);

  check(luaL_loadfile(lua, "rules.lua"));
  check(lua_pcall(lua, 0, 0, 0));
  call("on_start", seed, static_cast<uint64_t>(kFieldMetres));
}

}  // namespace brawl
