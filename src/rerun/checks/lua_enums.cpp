#include "rerun/checks/lua_enums.hpp"

#include "base/error.hpp"
#include "base/text.hpp"
#include "rerun/checks/lua_conditions.hpp"
#include "rerun/checks/lua_plumbing.hpp"
#include "rerun/checks/lua_renames.hpp"
#include "rerun/checks/lua_unsigned.hpp"
#include "state/types/number.hpp"

namespace tickrec::rerun {
namespace {

// Lua's own errors quote it, as in "string expected, got ...".
constexpr const char* kEnumType = "enum (write .name or .value)";
constexpr size_t kMostNamesListed = 12;

std::string title_of(const types::Type& type) {
  return type.name.empty() ? "this enum" : printable(type.name);
}

// "Chase", "Goal::Chase" or "ai::Goal::Chase".
int64_t number_named(lua_State* lua, std::string_view name, const types::Type& type) {
  const size_t last = name.rfind("::");
  const bool has_its_scope =
      last != name.npos && ("::" + type.name).ends_with("::" + std::string(name.substr(0, last)));
  const std::string_view bare = has_its_scope ? name.substr(last + 2) : name;
  if (const int64_t* number = type.enumerator_value(name_in_build(lua, type, bare))) return *number;
  std::string names;
  for (size_t i = 0; i < std::min(type.enumerators.size(), kMostNamesListed); ++i)
    names += (i > 0 ? ", " : "") + type.enumerators[i].first;
  fail(Cause::kInvalid,
       "'{}' is not a name of {}, which has {}{}. To compare it with any text, write .name",
       printable(name), title_of(type), printable(names),
       type.enumerators.size() > kMostNamesListed ? " and more" : "");
}

void push_number(lua_State* lua, EnumValue value) {
  const types::Type* const underlying = value.type->element;
  if (underlying != nullptr && underlying->kind == types::Kind::kUint)
    return push_unsigned(lua, value.number);
  lua_pushinteger(lua, value.number);
}

void replace_by_own_number(lua_State* lua, int index) {
  const EnumValue* const value = enum_at(lua, index);
  if (value == nullptr) return;
  push_number(lua, *value);
  lua_replace(lua, index);
}

int index_enum(lua_State* lua) {
  const std::string_view field = luaL_checkstring(lua, 2);
  if (field == "value") {
    if (enum_at(lua, 1)->number == 0) note_false_zero(lua, field);
    replace_by_own_number(lua, 1);
    lua_settop(lua, 1);
  } else if (field == "name") {
    luaL_tolstring(lua, 1, nullptr);
  } else {
    fail(Cause::kInvalid,
         "an enum has no field '{}'; write .name for its text, or .value for its number",
         printable(field));
  }
  return 1;
}

int as_text(lua_State* lua) {
  replace_enum_by_name(lua, 1);
  luaL_tolstring(lua, 1, nullptr);
  return 1;
}

int concatenate(lua_State* lua) {
  replace_enum_by_name(lua, 1);
  replace_enum_by_name(lua, 2);
  lua_concat(lua, 2);
  return 1;
}

// The other operand may be a pointer, which knows how to follow itself.
template <int Operator>
int order(lua_State* lua) {
  const char* const method = Operator == LUA_OPLT ? "__lt" : "__le";
  if (enum_at(lua, 2) == nullptr && !large_unsigned(lua, 2) &&
      luaL_getmetafield(lua, 2, method) != LUA_TNIL) {
    lua_insert(lua, 1);
    lua_call(lua, 2, 1);
    return 1;
  }
  replace_enums_by_numbers(lua);
  lua_pushboolean(lua, lua_compare(lua, 1, 2, Operator));
  return 1;
}

template <int Operator>
int calculate(lua_State* lua) {
  replace_by_own_number(lua, 1);
  replace_by_own_number(lua, 2);
  lua_arith(lua, Operator);
  return 1;
}

// table.concat, whose own error would not say what to write.
int join(lua_State* lua) {
  for (lua_Integer i = lua_istable(lua, 1) ? lua_rawlen(lua, 1) : 0; i > 0; --i, lua_pop(lua, 1)) {
    lua_rawgeti(lua, 1, i);
    if (enum_at(lua, -1) != nullptr) return luaL_error(lua, "'concat' takes no %s", kEnumType);
  }
  return call_original(lua);
}

}  // namespace

void open_enums(lua_State* lua) {
  constexpr luaL_Reg kMethods[] = {
      {"__index", guarded<index_enum>},   {"__tostring", as_text},
      {"__concat", concatenate},          {"__lt", guarded<order<LUA_OPLT>>},
      {"__le", guarded<order<LUA_OPLE>>}, {"__add", calculate<LUA_OPADD>},
      {"__sub", calculate<LUA_OPSUB>},    {"__band", calculate<LUA_OPBAND>},
      {"__bor", calculate<LUA_OPBOR>},    {"__bxor", calculate<LUA_OPBXOR>},
      {"__bnot", calculate<LUA_OPBNOT>},  {"__shl", calculate<LUA_OPSHL>},
      {"__shr", calculate<LUA_OPSHR>},    {}};
  define_type(lua, kEnumType, kMethods);
  replace_function(lua, LUA_TABLIBNAME, "concat", join);
}

void push_enum(lua_State* lua, EnumValue value) {
  new (lua_newuserdatauv(lua, sizeof value, 0)) EnumValue(value);
  luaL_setmetatable(lua, kEnumType);
}

const EnumValue* enum_at(lua_State* lua, int index) {
  return static_cast<const EnumValue*>(luaL_testudata(lua, index, kEnumType));
}

int64_t number_in_enum(lua_State* lua, int index, const types::Type& type) {
  if (const EnumValue* const value = enum_at(lua, index)) {
    if (value->type == &type) return value->number;
    // It may be another source file's copy of the type, or have been kept from the other build.
    const bool is_that_enum = value->type->name == type.name &&
                              (!type.name.empty() || value->type->enumerators == type.enumerators);
    const auto number = is_that_enum ? renumber(*value->type, value->number, type) : std::nullopt;
    if (number) return *number;
    fail(Cause::kInvalid,
         "{} is compared with another enum, {}; compare their .name or their .value",
         title_of(type), title_of(*value->type));
  }
  if (lua_type(lua, index) == LUA_TSTRING) return number_named(lua, text_at(lua, index), type);
  if (const auto large = large_unsigned(lua, index)) return static_cast<int64_t>(*large);
  int is_whole = 0;
  const lua_Integer number = lua_tointegerx(lua, index, &is_whole);
  if (is_whole != 0) return number;
  fail(Cause::kInvalid,
       "{} compares only with its names and with whole numbers; write .value, or use rawequal",
       title_of(type));
}

void replace_enums_by_numbers(lua_State* lua) {
  const EnumValue* const either = enum_at(lua, 1) != nullptr ? enum_at(lua, 1) : enum_at(lua, 2);
  if (either == nullptr) return;
  const types::Type& type = *either->type;
  for (const int operand : {1, 2}) {
    push_number(lua, {&type, number_in_enum(lua, operand, type)});
    lua_type(lua, operand) == LUA_TNUMBER ? lua_pop(lua, 1) : lua_replace(lua, operand);
  }
}

void replace_enum_by_name(lua_State* lua, int index) {
  const EnumValue* const value = enum_at(lua, index);
  if (value == nullptr) return;
  const std::string* const name = value->type->enumerator_name(value->number);
  if (name == nullptr) return replace_by_own_number(lua, index);
  const std::string_view known_as = name_in_check(lua, *value->type, *name);
  lua_pushlstring(lua, known_as.data(), known_as.size());
  lua_replace(lua, index);
}

}  // namespace tickrec::rerun
