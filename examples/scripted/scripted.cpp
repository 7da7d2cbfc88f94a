// Debian's Lua 5.4 and Chipmunk, unmodified, inside the world: a script drops balls into a bowl.
#include <chipmunk/chipmunk.h>

#include <lua5.4/lua.hpp>
#include <tickrec/game.hpp>

namespace {

constexpr int kStepsPerSecond = 30;
constexpr double kBallRadius = 0.5;

// Chipmunk's bodies are not described, so each ball copies out what engineers will want to see.
struct Ball {
  cpBody* body;
  double x = 0;
  double y = 0;
};
TICKREC_DESCRIBE(Ball, x, y);

struct Bowl {
  static uint64_t heap_bytes(std::string_view /*config*/) { return 4 << 20; }

  Bowl(uint64_t seed, std::string_view /*config*/) {
    cpSpaceSetGravity(space, {0, -10});
    for (const double side : {-10.0, 10.0}) {
      cpSpaceAddShape(space,
                      cpSegmentShapeNew(cpSpaceGetStaticBody(space), {0, 0}, {side, 8}, 0.2));
    }

    // Not io or os: they hold a FILE* and read the machine's state.
    luaL_requiref(lua, LUA_GNAME, luaopen_base, 1);
    luaL_requiref(lua, LUA_COLIBNAME, luaopen_coroutine, 1);
    luaL_requiref(lua, LUA_MATHLIBNAME, luaopen_math, 1);
    luaL_requiref(lua, LUA_STRLIBNAME, luaopen_string, 1);
    luaL_requiref(lua, LUA_TABLIBNAME, luaopen_table, 1);
    lua_settop(lua, 0);
    *static_cast<Bowl**>(lua_getextraspace(lua)) = this;
    lua_register(lua, "add_ball", add_ball);
    lua_register(lua, "kick", kick);
    run("math.randomseed(" + std::to_string(static_cast<int64_t>(seed)) + ")");
    run(tickrec::asset("scripted/rules.lua"));
  }

  void step(uint64_t number, tickrec::Actions actions) {
    for (const tickrec_action& action : actions) {
      lua_getglobal(lua, "on_input");
      lua_pushinteger(lua, action.client);
      lua_pushlstring(lua, static_cast<const char*>(action.data), action.size);
      check(lua_pcall(lua, 2, 0, 0));
    }
    lua_getglobal(lua, "on_step");
    lua_pushinteger(lua, static_cast<lua_Integer>(number));
    check(lua_pcall(lua, 1, 1, 0));
    tickrec::send_message(TICKREC_EVERY_CLIENT, lua_tostring(lua, -1));
    lua_pop(lua, 1);

    cpSpaceStep(space, 1.0 / kStepsPerSecond);
    for (Ball& ball : balls) {
      ball.x = cpBodyGetPosition(ball.body).x;
      ball.y = cpBodyGetPosition(ball.body).y;
    }
  }

  void draw() const {
    tickrec::draw::view(-12, -16, 24, 18);
    for (size_t i = 0; i < balls.size(); ++i) {
      tickrec::draw::circle(static_cast<float>(balls[i].x), static_cast<float>(-balls[i].y),
                            kBallRadius, 0x3388ffff, "balls[" + std::to_string(i) + "]");
    }
  }

  static Bowl& of(lua_State* lua) { return **static_cast<Bowl**>(lua_getextraspace(lua)); }

  static int add_ball(lua_State* lua) {
    cpSpace* space = of(lua).space;
    cpBody* body =
        cpSpaceAddBody(space, cpBodyNew(1, cpMomentForCircle(1, 0, kBallRadius, cpvzero)));
    cpBodySetPosition(body, {luaL_checknumber(lua, 1), luaL_checknumber(lua, 2)});
    cpShapeSetFriction(cpSpaceAddShape(space, cpCircleShapeNew(body, kBallRadius, cpvzero)), 0.5);
    of(lua).balls.push_back({body});
    return 0;
  }

  static int kick(lua_State* lua) {
    const auto index = static_cast<size_t>(luaL_checkinteger(lua, 1));
    if (index >= of(lua).balls.size()) return 0;
    cpBodyApplyImpulseAtLocalPoint(of(lua).balls[index].body, {luaL_checknumber(lua, 2), 0},
                                   {0, 0.1});
    return 0;
  }

  void run(std::string_view script) const {
    check(luaL_loadbuffer(lua, script.data(), script.size(), "rules"));
    check(lua_pcall(lua, 0, 0, 0));
  }

  void check(int status) const {
    if (status != LUA_OK) tickrec_fail(lua_tostring(lua, -1));
  }

  cpSpace* space = cpSpaceNew();
  lua_State* lua = luaL_newstate();
  std::vector<Ball> balls;
};
TICKREC_DESCRIBE(Bowl, space, lua, balls);

}  // namespace

TICKREC_GAME(Bowl, "scripted", kStepsPerSecond);
