#include "rerun/checks/lua_handles.hpp"

#include "base/error.hpp"
#include "base/text.hpp"
#include "rerun/checks/lua_plumbing.hpp"

namespace tickrec::rerun {
namespace {

// Lua's own errors quote it, as in "string expected, got ...".
constexpr const char* kHandleType = "handle (use tostring for its text)";
constexpr const char* kHandlesByText = "tickrec.handles";  // In the registry.
constexpr std::string_view kBeforeAddress = ": 0x";

// Its one user value is its text.
struct Handle {
  const char* scripts_type;  // Null for a pointer.
};

const Handle* handle_at(lua_State* lua, int index) {
  return static_cast<const Handle*>(luaL_testudata(lua, index, kHandleType));
}

int as_text(lua_State* lua) {
  lua_getiuservalue(lua, 1, 1);
  return 1;
}

int concatenate(lua_State* lua) {
  for (const int operand : {1, 2}) {
    if (handle_at(lua, operand) == nullptr) continue;
    lua_getiuservalue(lua, operand, 1);
    lua_replace(lua, operand);
  }
  lua_concat(lua, 2);
  return 1;
}

int refuse_field(lua_State* lua) {
  const std::string field = printable(luaL_tolstring(lua, 2, nullptr));
  if (const char* const type = handle_at(lua, 1)->scripts_type) {
    fail(Cause::kInvalid,
         "there is no field '{}': this is a script's {}. Use tostring for its text", field, type);
  }
  fail(
      Cause::kInvalid,
      "'{}' cannot be read, since the type of what this points to is not known: it is void, or has "
      "no debug information, or is one of several structs of one name. Use tostring for its path",
      field);
}

}  // namespace

void open_handles(lua_State* lua) {
  constexpr luaL_Reg kMethods[] = {
      {"__index", guarded<refuse_field>}, {"__tostring", as_text}, {"__concat", concatenate}, {}};
  define_type(lua, kHandleType, kMethods);
  push_weak_table(lua);
  lua_setfield(lua, LUA_REGISTRYINDEX, kHandlesByText);
}

bool is_handle(const types::Value& value) {
  const types::Type& type = value.type();
  const bool leads_to_unknown =
      type.is_pointer() && (type.element == nullptr || type.element->kind == types::Kind::kForeign);
  return (leads_to_unknown || type.kind == types::Kind::kLuaState) && !value.is_text();
}

void push_handle(lua_State* lua, const types::Value& value, std::string description) {
  Handle handle{};
  if (value.type().kind == types::Kind::kLuaState) {
    handle.scripts_type = description.starts_with("function") ? "function"
                          : description == "coroutine"        ? "thread"
                                                              : "userdata";
    description += fmt::format("{}{:x}", kBeforeAddress, value.address());
  }
  lua_getfield(lua, LUA_REGISTRYINDEX, kHandlesByText);
  if (lua_getfield(lua, -1, description.c_str()) == LUA_TNIL) {
    lua_pop(lua, 1);
    new (lua_newuserdatauv(lua, sizeof handle, 1)) Handle(handle);
    luaL_setmetatable(lua, kHandleType);
    lua_pushstring(lua, description.c_str());
    lua_setiuservalue(lua, -2, 1);
    lua_pushvalue(lua, -1);
    lua_setfield(lua, -3, description.c_str());
  }
  lua_remove(lua, -2);
}

const char* type_of_handle(lua_State* lua, int index) {
  const Handle* const handle = handle_at(lua, index);
  if (handle == nullptr) return nullptr;
  return handle->scripts_type != nullptr ? handle->scripts_type : "string";
}

bool equals_handle(lua_State* lua) {
  const int one = handle_at(lua, 1) != nullptr ? 1 : 2, other = 3 - one;
  const bool is_pointer = handle_at(lua, one)->scripts_type == nullptr;
  const Handle* const another = handle_at(lua, other);
  if (another != nullptr ? is_pointer != (another->scripts_type == nullptr) : is_pointer) {
    fail(
        Cause::kInvalid,
        "a pointer to void or to an unknown type compares only with another such; use tostring for "
        "its path");
  }
  if (lua_type(lua, other) != LUA_TSTRING) return false;
  lua_getiuservalue(lua, one, 1);
  const std::string_view own = text_at(lua, -1), text = text_at(lua, other);
  lua_pop(lua, 1);  // The handle keeps it.
  return text == own || text == own.substr(0, own.rfind(kBeforeAddress));
}

}  // namespace tickrec::rerun
