#include "rerun/checks/lua_renames.hpp"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/limits.hpp"
#include "protocol/edit_keys.hpp"
#include "rerun/checks/lua_plumbing.hpp"
#include "state/scripts/tokens.hpp"

namespace tickrec::rerun {
namespace {

using Renames = std::vector<types::Rename>;

constexpr char kPlaceInRegistry = 0;
constexpr size_t kMostRenames = 1000;  // They are kept outside the check's bounded memory.

Renames& renames_of(lua_State* lua) {
  lua_rawgetp(lua, LUA_REGISTRYINDEX, &kPlaceInRegistry);
  auto* const renames = static_cast<Renames*>(lua_touserdata(lua, -1));
  lua_pop(lua, 1);
  return *renames;
}

int destroy(lua_State* lua) {
  std::destroy_at(static_cast<Renames*>(lua_touserdata(lua, 1)));
  return 0;
}

int renamed(lua_State* lua) {
  const std::string_view text = luaL_checkstring(lua, 1);
  limits::check_bytes("the rename", text.size(), limits::kNoteBytes);
  Renames& renames = renames_of(lua);
  if (renames.size() == kMostRenames)
    fail(Cause::kInvalid, "a check has up to {} renames; put them outside check()", kMostRenames);
  renames.push_back(types::Rename::parse(text));
  return 0;
}

// As a field, or as the end of a text such as "Chase", "Goal::Chase" or "Goal::Run=Chase".
bool uses_name(std::string_view lua, const std::string& name) {
  return std::ranges::any_of(scripts::tokens_of(lua), [&](std::string_view token) {
    if (!token.ends_with('"') && !token.ends_with('\'')) return token == name;
    token.remove_suffix(1);
    return token.substr(token.find_last_of("\"':=") + 1) == name;
  });
}

}  // namespace

void open_renames(lua_State* lua) {
  constexpr const char* kType = "renames";
  constexpr luaL_Reg kMethods[] = {{"__gc", destroy}, {}};
  define_type(lua, kType, kMethods);
  new (lua_newuserdatauv(lua, sizeof(Renames), 0)) Renames();
  luaL_setmetatable(lua, kType);
  lua_rawsetp(lua, LUA_REGISTRYINDEX, &kPlaceInRegistry);
  lua_register(lua, "renamed", guarded<renamed>);
}

std::string_view name_in_build(lua_State* lua, const types::Value& object, std::string_view name) {
  if (std::ranges::count(renames_of(lua), name, &types::Rename::from) == 0) return name;
  if (object.form() == types::Value::Form::kPointer)
    return name_in_build(lua, object.first_target(), name);
  return name_in_build(lua, object.type(), name);
}

// The build may have any name of a series, and lack those between.
std::string_view name_in_build(lua_State* lua, const types::Type& type, std::string_view name) {
  std::string_view found = name;
  std::map<std::string_view, std::string_view> latest_by_type;
  for (const types::Rename& rename : renames_of(lua)) {
    std::string_view& latest = latest_by_type.try_emplace(rename.type, name).first->second;
    if (rename.from != latest) continue;
    latest = rename.to;
    if (rename.is_about(type, latest)) found = latest;
  }
  return found;
}

std::string_view name_in_check(lua_State* lua, const types::Type& type, std::string_view name) {
  std::string_view first = name;
  for (const types::Rename& rename : renames_of(lua) | std::views::reverse) {
    if (rename.to == first && rename.is_about(type, name)) first = rename.from;
  }
  return first;
}

std::string with_renames(std::string lua, const std::vector<std::string>& renames) {
  for (const std::string& text : renames) {
    const types::Rename rename = types::Rename::parse(text);
    if (rename.to.empty() || !uses_name(lua, rename.from)) continue;
    if (lua.find(protocol::kBeforeAddedRenames) == lua.npos) lua += protocol::kBeforeAddedRenames;
    lua += fmt::format("renamed(\"{}\")\n", rename.text());
  }
  return lua;
}

}  // namespace tickrec::rerun
