/* The logical state and the bugs, for the plain build only. */
typedef enum { PLAY, SETTINGS, ADDED_KEYS } View;

static bool listed(const char* list, const char* word) {
  char padded[64];
  snprintf(padded, sizeof padded, " %s ", word);
  return strstr(list, padded) != NULL;
}

static const char* const keys_of_original =
    " now fame guests staff cellar errands gossip till director song singer verses due action id "
    "folk"
    " patience mood rounds wants first_server streak new_id tips praise served ale cider mead ";

/* Pops a value, and returns a hash that does not depend on the order of any table. */
static uint64_t pop_hash(lua_State* L, View view) {
  uint64_t hash = lua_type(L, -1);
  const char* name;
  if (lua_type(L, -1) == LUA_TNUMBER) {
    hash = mix_number(lua_isinteger(L, -1), lua_tonumber(L, -1));
  } else if (lua_type(L, -1) == LUA_TSTRING) {
    hash = mix_text(hash, lua_tostring(L, -1));
  } else if (lua_isboolean(L, -1)) {
    hash = mix_number(hash, lua_toboolean(L, -1));
  } else if (lua_isuserdata(L, -1)) {
    const Till* till = lua_touserdata(L, -1);
    hash = mix_number(mix_number(hash, till->coins), till->takings);
  } else if (lua_isfunction(L, -1)) {
    for (int i = 1; (name = lua_getupvalue(L, -1, i)); i++) {
      if (listed(" amount drink last_id ", name))
        hash += mix_text(pop_hash(L, view), name);
      else
        lua_pop(L, 1);
    }
  } else if (lua_isthread(L, -1)) {
    lua_State* thread = lua_tothread(L, -1);
    lua_Debug frame;
    for (int level = 0; lua_getstack(thread, level, &frame); level++) {
      for (int i = 1; (name = lua_getlocal(thread, &frame, i)); i++) {
        if (listed(" night pause _ (for state) ", name))
          hash += mix_number(*name, lua_tonumber(thread, -1));
        lua_pop(thread, 1);
      }
    }
  } else if (lua_istable(L, -1)) {
    /* In play, a row of the menu counts by its place. What it holds is a setting. */
    lua_getglobal(L, "plain_rows");
    lua_pushvalue(L, -2);
    const bool is_row = lua_rawget(L, -2) != LUA_TNIL;
    lua_remove(L, -2);
    if (is_row && view != SETTINGS) {
      hash = pop_hash(L, view);
    } else {
      lua_pop(L, 1);
      for (lua_pushnil(L); lua_next(L, -2);) {
        if (view == PLAY && lua_type(L, -2) == LUA_TSTRING &&
            !listed(keys_of_original, lua_tostring(L, -2))) {
          lua_pop(L, 1);
          continue;
        }
        const uint64_t value = pop_hash(L, view);
        lua_pushvalue(L, -1);
        hash += mix(mix(1, value), pop_hash(L, view));
      }
    }
  }
  lua_pop(L, 1);
  return hash;
}

static void put_lua(const char* getter, View view) {
  lua_checkstack(engine->lua, 40);
  lua_getglobal(engine->lua, getter);
  lua_call(engine->lua, 0, 1);
  put_hash(pop_hash(engine->lua, view));
}

static void put_state(void* state) {
  part("engine"), PUT(engine->dice, engine->hearth);
  for (Keeper* k = engine->keepers; k < engine->keepers + 8; k++) PUT(k->present, k->x, k->stamina);
  part("lua"), put_lua("plain_state", PLAY);
  part("?settings"), put_lua("plain_settings", SETTINGS);
  part("?added-keys"), put_lua("plain_state", ADDED_KEYS);
}

static void find_bugs_in_state(void* state) {}

static void find_bugs_in_message(const char* text) {
  int value;
  if (sscanf(text, "seated %*d, free %d", &value) == 1 && value < 0) bug("overbooked");
  if (sscanf(text, "poured %*s left %d", &value) == 1 && value < 0) bug("dry");
  if (sscanf(text, "fame %d", &value) == 1 && value > 100) bug("fame");
}
