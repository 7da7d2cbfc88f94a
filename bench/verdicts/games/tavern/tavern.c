/* A tavern whose rules are in Lua. The engine has the dice, the hearth and the keepers' places. */
#include <lua5.4/lauxlib.h>
#include <lua5.4/lualib.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tickrec/game.h>

#define HALL_WIDTH 30
static const int log_warmth = 60;

typedef struct {
  bool present;
  int x;
  int stamina;
} Keeper;

typedef struct {
  lua_State* lua;
  uint32_t dice;
  int hearth;
  bool hot_reload;
  Keeper keepers[8];
} Engine;

/* A userdata. */
typedef struct {
  int coins;
  int takings;
} Till;

static Engine* engine;

static void must(int status) {
  if (status != LUA_OK) tickrec_fail(lua_tostring(engine->lua, -1));
}

static int l_roll(lua_State* L) {
  engine->dice = engine->dice * 1664525u + 1013904223u;
  lua_pushinteger(L, 1 + (engine->dice >> 8) % luaL_checkinteger(L, 1));
  return 1;
}

static int l_tell(lua_State* L) {
  size_t size;
  const char* text = luaL_checklstring(L, 2, &size);
  tickrec_send(luaL_checkinteger(L, 1), text, size);
  return 0;
}

static int l_warmth(lua_State* L) {
  lua_pushinteger(L, engine->hearth / 50);
  return 1;
}

static int l_new_till(lua_State* L) {
  Till* till = lua_newuserdatauv(L, sizeof(Till), 0);
  memset(till, 0, sizeof *till);
  till->coins = luaL_checkinteger(L, 1);
  return 1;
}

static int l_ring_up(lua_State* L) {
  Till* till = lua_touserdata(L, 1);
  int amount = luaL_checkinteger(L, 2);
  till->coins += amount;
  if (amount > 0) till->takings += amount;
  lua_pushinteger(L, till->coins);
  return 1;
}

static const luaL_Reg bindings[] = {
    {"roll", l_roll},         {"tell", l_tell},       {"warmth", l_warmth},
    {"new_till", l_new_till}, {"ring_up", l_ring_up}, {NULL, NULL},
};

static void call(const char* function, int first, int second) {
  lua_getglobal(engine->lua, function);
  lua_pushinteger(engine->lua, first);
  lua_pushinteger(engine->lua, second);
  must(lua_pcall(engine->lua, 2, 0, 0));
}

static void run_script(const char* name) {
  size_t size;
  const char* text = tickrec_asset(name, &size);
  must(luaL_loadbuffer(engine->lua, text, size, name));
  must(lua_pcall(engine->lua, 0, 0, 0));
}

static void work(uint32_t client, const uint8_t* keys) {
  Keeper* keeper = &engine->keepers[client];
  keeper->x = (keeper->x + HALL_WIDTH + keys[0] % 3 - 1) % HALL_WIDTH;
  if (keeper->stamina < 10 || keys[1] >= 40) return;
  keeper->stamina -= 10;
  if (keys[1] < 24) {
    call("on_serve", client, keys[2]);
  } else if (keys[1] < 30) {
    call("on_order", client, keys[2]);
  } else if (keys[1] < 33) {
    call("on_song", client, keys[2]);
  } else if (keeper->x < 10 && engine->hearth < 400) {
    engine->hearth += log_warmth;
  }
}

static void step(void* state, uint64_t number, const tickrec_action* actions, size_t count) {
  for (size_t i = 0; i < count; i++) {
    const uint32_t client = actions[i].client;
    if (actions[i].kind == TICKREC_ACTION_JOIN) {
      engine->keepers[client] = (Keeper){.present = true, .x = 15, .stamina = 50};
      call("on_join", client, 0);
    } else if (actions[i].kind == TICKREC_ACTION_LEAVE) {
      engine->keepers[client].present = false;
      call("on_leave", client, 0);
    } else {
      work(client, actions[i].data);
    }
  }
  for (int i = 0; i < 8; i++) {
    if (engine->keepers[i].present && engine->keepers[i].stamina < 100)
      engine->keepers[i].stamina++;
  }
  if (engine->hearth > 0) engine->hearth--;
  call("on_tick", number, 0);
}

static void* create(uint64_t seed, const char* config, size_t config_size) {
  engine = calloc(1, sizeof *engine);
  engine->dice = seed * 7919;
  engine->hearth = 200;
  engine->hot_reload = seed % 2 == 0;
  lua_State* L = engine->lua = luaL_newstate();
  luaL_requiref(L, "math", luaopen_math, 1);
  luaL_requiref(L, "string", luaopen_string, 1);
  luaL_requiref(L, "table", luaopen_table, 1);
  luaL_requiref(L, "coroutine", luaopen_coroutine, 1);
  luaL_requiref(L, "_G", luaopen_base, 1);
  luaL_setfuncs(L, bindings, 0);
  lua_settop(L, 0);
  run_script("menu.lua");
  run_script("rules.lua");
  return engine;
}

/* Rooms with an even seed reload their rules. Guests point into the menu, so none reloads that. */
static int reload(void* state, const char* asset) {
  if (!engine->hot_reload || strcmp(asset, "rules.lua") != 0) return 0;
  run_script(asset);
  return 1;
}

static uint64_t heap_bytes(const char* config, size_t config_size) { return 4 << 20; }

const tickrec_game tickrec_game_definition = {
    .interface_version = TICKREC_GAME_INTERFACE,
    .name = "tavern",
    .steps_per_second = 30,
    .heap_bytes = heap_bytes,
    .create = create,
    .step = step,
#ifdef TICKREC_HAS_RELOAD
    .reload = reload,
#endif
};
