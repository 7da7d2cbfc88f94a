#include "rerun/checks/lua_globals.hpp"

#include <set>

#include "base/error.hpp"
#include "rerun/checks/expressions.hpp"
#include "rerun/checks/lua_plumbing.hpp"

namespace tickrec::rerun {
namespace {

// An instruction can name only so many of its function's constants as a key.
constexpr size_t kNamedConstants = 256;

struct Globals {
  std::set<std::string> read, assigned;

  void add_those_of(const scripts::Function& function) {
    using enum scripts::layout::Operation;
    const auto& constants = function.code.constants;
    const auto is_globals = [&](uint32_t index) {
      return function.upvalues.at(index).name == "_ENV";
    };
    for (const scripts::layout::Instruction one : function.code.instructions) {
      if (one.operation() == kGetFromUpvalue && is_globals(one.b()))
        read.insert(constants.at(one.c()).text);
      if (one.operation() == kSetInUpvalue && is_globals(one.a()))
        assigned.insert(constants.at(one.b()).text);
    }
    for (size_t i = kNamedConstants; i < constants.size(); ++i) assigned.insert(constants[i].text);
    for (const scripts::Function& inner : function.inner) add_those_of(inner);
  }
};

// Its upvalue is the set of unknown names.
int index_globals(lua_State* lua) {
  lua_pushvalue(lua, 2);
  if (lua_rawget(lua, lua_upvalueindex(1)) == LUA_TNIL) return 1;
  fail(Cause::kInvalid,
       "the global '{0}' is a nil value, and the check never sets it. Write world.{0} for the "
       "game's, or '{0}' in quotes for an enum's name",
       text_at(lua, 2));
}

}  // namespace

void refuse_unknown_globals(lua_State* lua, const scripts::Function& check,
                            std::string_view source) {
  Globals globals;
  globals.add_those_of(check);
  const Expressions tokens(source);
  for (size_t i = 0; i < tokens.size(); ++i) {
    if (!is_among(tokens.at(i), {"_G", "_ENV"})) continue;
    if (tokens.at(i + 1) != ".") return;
    globals.assigned.emplace(tokens.at(i + 2));
  }
  lua_pushglobaltable(lua);
  lua_newtable(lua);
  lua_newtable(lua);
  for (const std::string& name : globals.read) {
    if (globals.assigned.contains(name)) continue;
    lua_pushboolean(lua, 1);
    lua_setfield(lua, -2, name.c_str());
  }
  lua_pushcclosure(lua, guarded<index_globals>, 1);
  lua_setfield(lua, -2, "__index");
  lua_setmetatable(lua, -2);
  lua_pop(lua, 1);
}

}  // namespace tickrec::rerun
