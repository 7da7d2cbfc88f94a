// Runs its config as a Lua script. Each step sends what the script's `on_step` returns, or its
// error. An action's data is more Lua, which runs first.
#include <lua5.4/lua.hpp>
#include <tickrec/game.hpp>

struct World {
  World(uint64_t /*seed*/, std::string_view script) {
    luaL_requiref(lua, LUA_GNAME, luaopen_base, 1);
    luaL_requiref(lua, LUA_COLIBNAME, luaopen_coroutine, 1);
    luaL_requiref(lua, LUA_STRLIBNAME, luaopen_string, 1);
    run(script, "=rules");
  }

#ifdef FIXED_HEAP
  static uint64_t heap_bytes(std::string_view /*config*/) { return 4 << 20; }
#endif

  void step(uint64_t number, tickrec::Actions actions) {
    for (const auto& action : actions) {
      run({static_cast<const char*>(action.data), action.size}, "=action");
    }
    lua_getglobal(lua, "on_step");
    lua_pushinteger(lua, static_cast<lua_Integer>(number));
    lua_pcall(lua, 1, 1, 0);
    const std::string_view result = luaL_tolstring(lua, -1, nullptr);
    tickrec::send_message(1, result);
    result == "close" ? lua_close(lua) : lua_settop(lua, 0);
  }

  void run(std::string_view script, const char* name) const {
    if (luaL_loadbuffer(lua, script.data(), script.size(), name) != LUA_OK ||
        lua_pcall(lua, 0, 0, 0) != LUA_OK)
      tickrec_fail(lua_tostring(lua, -1));
    lua_settop(lua, 0);
  }

  lua_State* lua = luaL_newstate();
};

TICKREC_GAME(World, "interpreter", 30);
