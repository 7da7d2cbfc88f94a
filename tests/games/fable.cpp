// A game whose state is all in Lua. Its config is run after its script, and so is each action that
// comes from no client.
#include <lua5.4/lua.hpp>

#include "tickrec/game.hpp"

namespace {

constexpr std::string_view kScript = R"(
PRICES = {apple = 3, pear = 4}
state = {now = 0, animals = {}, seen = {}, limits = {most = 8}, [2.5] = true}
local births = 0
local function counter()
  local count = 0
  return function(by) count = count + by end
end
tally = counter()
function graze() end
function flee() return 0 end
state.leader = {name = "fox", think = graze}
state.twins = {{}, {}}
state.chosen = state.twins[1]
story = coroutine.wrap(function()
  local page = 0
  while true do page = page + (coroutine.yield() or 1) end
end)

function on_step(number)
  state.now = number
  births = births + 1
  local animal = {id = births, name = ("hare " .. births):rep(births % 9 + 1)}
  animal.self = animal
  table.insert(state.animals, animal)
  state.seen[animal] = number
  if #state.animals > state.limits.most then state.seen[table.remove(state.animals, 1)] = nil end
  state.takings = (state.takings or 0) + (number > 30 and PRICES.apple or 0)
  story()
end
)";

}  // namespace

struct Fable {
  static uint64_t heap_bytes(std::string_view) { return 2 << 20; }

  Fable(uint64_t, std::string_view config) {
    for (const luaL_Reg library : {luaL_Reg{LUA_GNAME, luaopen_base},
                                   {LUA_STRLIBNAME, luaopen_string},
                                   {LUA_MATHLIBNAME, luaopen_math},
                                   {LUA_TABLIBNAME, luaopen_table},
                                   {LUA_COLIBNAME, luaopen_coroutine}}) {
      luaL_requiref(lua, library.name, library.func, 1);
    }
    lua_settop(lua, 0);
    lua_pushinteger(lua, reinterpret_cast<lua_Integer>(new int(0)));
    lua_setglobal(lua, "bell");
    lua_register(lua, "ring", [](lua_State* state) {
      ++*reinterpret_cast<int*>(lua_tointeger(state, 1));
      return 0;
    });
    run(kScript);
    run(config);
  }

  void run(std::string_view script) const {
    if (luaL_loadbuffer(lua, script.data(), script.size(), "fable") != LUA_OK ||
        lua_pcall(lua, 0, 0, 0) != LUA_OK)
      tickrec_fail(lua_tostring(lua, -1));
  }

  void step(uint64_t number, tickrec::Actions actions) const {
    run("on_step(" + std::to_string(number) + ")");
    for (const tickrec_action& action : actions) {
      if (action.client != 0) continue;
      const std::string_view script = tickrec::data_of(action);
      run(script == "clutter"
              ? "for i = 1, 40 do state[i] = {i} end for i = 1, 40 do state[i] = nil end"
              : script);
    }
  }

  lua_State* lua = luaL_newstate();
};

TICKREC_GAME(Fable, "fable", 30);
