// Lua 5.4 seeds math.random with the address of its state, which moves with any patch that
// allocates otherwise. A file of its own, so that only a game that opens that library links it.
#include <cstdint>

extern "C" {

struct lua_State;
int __real_luaopen_math(lua_State* lua);
int lua_getfield(lua_State* lua, int index, const char* name);
void lua_pushinteger(lua_State* lua, long long number);
// Lua 5.1 has none, and no such seed.
[[gnu::weak]] void lua_callk(lua_State* lua, int arguments, int results, intptr_t context,
                             void* continuation);

int __wrap_luaopen_math(lua_State* lua) {
  const int results = __real_luaopen_math(lua);
  if (lua_callk == nullptr) return results;
  lua_getfield(lua, -1, "randomseed");
  lua_pushinteger(lua, 0);
  lua_callk(lua, 1, 0, 0, nullptr);
  return results;
}
}
