#include "rerun/checks/lua_durations.hpp"

#include <charconv>
#include <numeric>

#include "base/error.hpp"

namespace tickrec::rerun {
namespace {

constexpr const char* kUse = "tickrec.units";

// What a check has done with durations. It lives in the registry.
struct Use {
  std::string_view unit;  // Of a type's name, which outlives the check's steps.
  bool has_several = false;
  bool has_calculated = false;
};

Use& use_in(lua_State* lua) {
  if (lua_getfield(lua, LUA_REGISTRYINDEX, kUse) == LUA_TNIL) {
    lua_pop(lua, 1);
    new (lua_newuserdatauv(lua, sizeof(Use), 0)) Use();
    lua_pushvalue(lua, -1);
    lua_setfield(lua, LUA_REGISTRYINDEX, kUse);
  }
  Use& use = *static_cast<Use*>(lua_touserdata(lua, -1));
  lua_pop(lua, 1);
  return use;
}

// The first number after `mark`.
uint64_t number_after(char mark, std::string_view unit) {
  const std::string_view rest = unit.substr(unit.find(mark) + 1);
  uint64_t number = 1;
  std::from_chars(rest.data(), rest.data() + rest.size(), number);
  return std::max<uint64_t>(number, 1);
}

}  // namespace

void reconcile_units(lua_State* lua, const std::array<std::string_view, 2>& units,
                     Operation operation) {
  if (units[0].empty() && units[1].empty()) return;
  Use& use = use_in(lua);
  for (const std::string_view unit : units) {
    if (use.unit.empty()) use.unit = unit;
    use.has_several = use.has_several || (!unit.empty() && unit != use.unit);
  }
  use.has_calculated = use.has_calculated || operation == Operation::kCalculation;
  if (use.has_several && use.has_calculated) {
    fail(Cause::kInvalid,
         "the check calculates with durations, and uses more than one unit; read their counts as "
         "`.__r`, and convert those");
  }
  if (units[0].empty() || units[1].empty() || units[0] == units[1]) return;
  const std::array factors{number_after('<', units[0]) * number_after(' ', units[1]),
                           number_after('<', units[1]) * number_after(' ', units[0])};
  for (const int operand : {1, 2}) {
    lua_pushvalue(lua, operand);
    lua_pushinteger(
        lua, static_cast<lua_Integer>(factors.at(operand - 1) / std::gcd(factors[0], factors[1])));
    lua_arith(lua, LUA_OPMUL);
    lua_replace(lua, operand);
  }
}

}  // namespace tickrec::rerun
