#include "rerun/checks/lua_callbacks.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/text.hpp"
#include "rerun/checks/lua_plumbing.hpp"
#include "state/types/program.hpp"

namespace tickrec::rerun {
namespace {

// In the registry.
constexpr const char* kCallbacksByText = "tickrec.callbacks";
constexpr const char* kFunctionNames = "tickrec.function_names";  // That the build is seen to have.

struct Callback {
  const types::Program* build;
  const elf::Symbol* function;  // Null for a virtual method, or for what a std::function holds.
};

bool is_as_printed(std::string_view text) {
  return text.starts_with('&') || text.starts_with("bytes ") || text == "a std::function";
}

const Callback* callback_at(lua_State* lua, int text) {
  luaL_getsubtable(lua, LUA_REGISTRYINDEX, kCallbacksByText);
  lua_pushvalue(lua, text);
  lua_rawget(lua, -2);
  const void* const callback = lua_touserdata(lua, -1);
  lua_pop(lua, 2);
  return static_cast<const Callback*>(callback);
}

// "think", "ai::think" and "ai::think(Door&)" all name the last.
bool is_named(const elf::Symbol& symbol, std::string_view name) {
  constexpr std::string_view kPrivate = "(anonymous namespace)::";
  std::string whole = types::display_name(symbol);
  for (size_t at = 0; (at = whole.find(kPrivate)) != whole.npos;) whole.erase(at, kPrivate.size());
  const std::string bare = whole.substr(0, whole.find_first_of("(.["));
  return whole == name || bare == name || bare.ends_with(fmt::format("::{}", name)) ||
         bare.ends_with(fmt::format(" {}", name));
}

}  // namespace

void note_callback(lua_State* lua, const types::Value& value) {
  const types::Type& type = value.type();
  const bool is_callback =
      type.kind == types::Kind::kFunction ||
      (type.kind == types::Kind::kMemberPointer && type.size > sizeof(uint64_t)) ||
      (type.is_pointer() && type.element != nullptr && type.element->kind == types::Kind::kCode);
  if (!is_callback || lua_type(lua, -1) != LUA_TSTRING) return;
  const types::Program& build = value.world_view().program();
  const elf::Symbol* const function =
      type.kind == types::Kind::kFunction
          ? nullptr
          : build.file().symbol_at(value.world_view().read(value.address()));
  luaL_getsubtable(lua, LUA_REGISTRYINDEX, kCallbacksByText);
  lua_pushvalue(lua, -2);
  new (lua_newuserdatauv(lua, sizeof(Callback), 0)) Callback{&build, function};
  lua_rawset(lua, -3);
  lua_pop(lua, 1);
}

bool are_callback_and_name(lua_State* lua, int one, int other) {
  if (lua_type(lua, one) != LUA_TSTRING || lua_type(lua, other) != LUA_TSTRING) return false;
  const bool is_first = is_as_printed(text_at(lua, one));
  return is_first != is_as_printed(text_at(lua, other)) &&
         callback_at(lua, is_first ? one : other) != nullptr;
}

bool has_that_name(lua_State* lua) {
  const int own = is_as_printed(text_at(lua, 1)) ? 1 : 2;
  const Callback callback = *callback_at(lua, own);
  const std::string_view name = text_at(lua, 3 - own);
  if (callback.function == nullptr) {
    fail(Cause::kInvalid,
         "it is not known which function this is, as for a std::function or a virtual method; "
         "compare it with nil");
  }
  if (is_named(*callback.function, name)) return true;
  luaL_getsubtable(lua, LUA_REGISTRYINDEX, kFunctionNames);
  lua_pushvalue(lua, 3 - own);
  if (lua_rawget(lua, -2) != LUA_TNIL) return false;
  if (std::ranges::none_of(callback.build->file().symbols(), [&](const elf::Symbol& symbol) {
        return symbol.kind == elf::Symbol::Kind::kFunction && is_named(symbol, name);
      })) {
    fail(Cause::kInvalid, "the build has no function '{}'. To compare with any text, use rawequal",
         printable(name));
  }
  lua_pushvalue(lua, 3 - own);
  lua_pushboolean(lua, 1);
  lua_rawset(lua, -4);
  return false;
}

}  // namespace tickrec::rerun
