// A game whose rules are a Lua script. CMakeLists.txt makes patches of both.
#include <lua5.4/lua.hpp>

#include "tickrec/game.hpp"

#ifdef MOVED
extern "C" [[gnu::used, gnu::retain]] void bard_padding() { asm(".fill 208, 1, 0x90"); }
#endif

namespace bard {

struct World {
  static uint64_t heap_bytes(std::string_view) { return 1 << 20; }

  World(uint64_t, std::string_view config) : reloads(config != "no reload") {
    luaL_requiref(lua, LUA_GNAME, luaopen_base, 1);
    luaL_requiref(lua, LUA_MATHLIBNAME, luaopen_math, 1);
    lua_settop(lua, 0);
#ifdef NEW_BINDING
    lua_register(lua, "encore", [](lua_State* state) {
      lua_pushinteger(state, 1);
      return 1;
    });
#endif
    lua_pushboolean(lua, config == "cheers");
    lua_setglobal(lua, "CHEERS");
    run("bard.lua");
  }

  bool reload(std::string_view asset) const {
    if (reloads) run(std::string(asset));
    return reloads;
  }

  void step(uint64_t number, tickrec::Actions actions) {
    for (const tickrec_action& action : actions) {
      if (!tickrec::data_of(action).starts_with("hit")) continue;
      lua_getglobal(lua, "sing");
      lua_pushinteger(lua, static_cast<lua_Integer>(number));
      check(lua_pcall(lua, 1, 2, 0));
      voice = static_cast<int>(lua_tointeger(lua, -2));
      tickrec::send_message(1, lua_tostring(lua, -1));
      lua_settop(lua, 0);
    }
  }

  void run(const std::string& asset) const {
    const std::string_view script = tickrec::asset(asset);
    check(luaL_loadbuffer(lua, script.data(), script.size(), "bard"));
    check(lua_pcall(lua, 0, 0, 0));
  }

  void check(int status) const {
    if (status != LUA_OK) tickrec_fail(lua_tostring(lua, -1));
  }

  bool reloads;
  int voice = 0;
#ifdef MOVED
  std::vector<char> moves_the_state = std::vector<char>(500);
#endif
  lua_State* lua = luaL_newstate();
};
TICKREC_DESCRIBE(World, voice);

}  // namespace bard

TICKREC_GAME(bard::World, "bard", 30);
