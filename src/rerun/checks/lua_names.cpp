#include "rerun/checks/lua_names.hpp"

#include <array>

#include "base/error.hpp"
#include "base/text.hpp"
#include "rerun/checks/lua_misspellings.hpp"

namespace tickrec::rerun {
namespace {

// Tables of the registry. The first has the enums that have been read.
constexpr const char* kEnums = "tickrec.enums";
// Their names that share a value with another, and for each whether a text has been that too.
constexpr const char* kSharedNames = "tickrec.names";
// The texts that this step has read and that are no enum's, if they are short enough to be a name.
constexpr const char* kPlainTexts = "tickrec.plain_texts";
constexpr size_t kLongestName = 64;
constexpr std::string_view kBeforeAddress = ": 0x";
// How the texts of a script's handles start, and their types.
constexpr auto kHandles =
    std::to_array<std::pair<std::string_view, const char*>>({{"userdata", "userdata"},
                                                             {"light userdata", "userdata"},
                                                             {"coroutine", "thread"},
                                                             {"function ", "function"}});

// Nothing if it shares no value.
std::optional<bool> has_been_a_text(lua_State* lua, const char* name) {
  luaL_getsubtable(lua, LUA_REGISTRYINDEX, kSharedNames);
  const bool is_shared = lua_getfield(lua, -1, name) != LUA_TNIL;
  const bool was_a_text = lua_toboolean(lua, -1) != 0;
  lua_pop(lua, 2);
  return is_shared ? std::optional(was_a_text) : std::nullopt;
}

void note_shared_name(lua_State* lua, const std::string& name, bool is_a_text) {
  const bool was_a_text = has_been_a_text(lua, name.c_str()).value_or(false);
  luaL_getsubtable(lua, LUA_REGISTRYINDEX, kSharedNames);
  lua_pushboolean(lua, static_cast<int>(is_a_text || was_a_text));
  lua_setfield(lua, -2, name.c_str());
  lua_pop(lua, 1);
}

void note_enum(lua_State* lua, const types::Type& type) {
  luaL_getsubtable(lua, LUA_REGISTRYINDEX, kEnums);
  const bool is_new = lua_rawgetp(lua, -1, &type) == LUA_TNIL;
  lua_pushboolean(lua, 1);
  lua_rawsetp(lua, -3, &type);
  lua_pop(lua, 2);
  if (!is_new) return;
  note_enums_names(lua, type);
  for (const auto& [name, number] : type.enumerators) {
    const std::string& first = *type.enumerator_name(number);
    if (first == name) continue;
    note_shared_name(lua, first, false);
    note_shared_name(lua, name, false);
  }
}

bool is_plain_text(lua_State* lua, const char* text) {
  luaL_getsubtable(lua, LUA_REGISTRYINDEX, kPlainTexts);
  const bool is_one = lua_getfield(lua, -1, text) != LUA_TNIL;
  lua_pop(lua, 2);
  return is_one;
}

bool is_handle_with_address(std::string_view handle, std::string_view without) {
  return type_of_handle(handle) != nullptr &&
         handle.substr(0, handle.rfind(kBeforeAddress)) == without;
}

}  // namespace

const char* type_of_handle(std::string_view text) {
  for (const auto& [start, type] : kHandles) {
    if (text.starts_with(start) && text.find(kBeforeAddress) != text.npos) return type;
  }
  return nullptr;
}

void complete_name(lua_State* lua, const types::Value& value, std::string& name) {
  if (value.type().kind == types::Kind::kEnum) return note_enum(lua, value.type());
  if (value.type().kind == types::Kind::kLuaState && !value.is_text())
    name += fmt::format("{}{:x}", kBeforeAddress, value.address());
  if (has_been_a_text(lua, name.c_str()) == false) note_shared_name(lua, name, true);
  note_worlds_text(lua, name);
  if (name.size() > kLongestName) return;
  luaL_getsubtable(lua, LUA_REGISTRYINDEX, kPlainTexts);
  lua_pushboolean(lua, 1);
  lua_setfield(lua, -2, name.c_str());
  lua_pop(lua, 1);
}

void forget_plain_texts(lua_State* lua) {
  lua_pushnil(lua);
  lua_setfield(lua, LUA_REGISTRYINDEX, kPlainTexts);
}

bool are_names_of_one_value(lua_State* lua, int one, int other) {
  if (lua_type(lua, one) != LUA_TSTRING || lua_type(lua, other) != LUA_TSTRING) return false;
  const char* const first = lua_tostring(lua, one);
  const char* const second = lua_tostring(lua, other);
  if (is_handle_with_address(first, second) || is_handle_with_address(second, first)) return true;
  if (!has_been_a_text(lua, first).has_value() || !has_been_a_text(lua, second).has_value())
    return false;
  bool may_differ = has_been_a_text(lua, first) == true || has_been_a_text(lua, second) == true;
  const types::Type* sharing = nullptr;
  luaL_getsubtable(lua, LUA_REGISTRYINDEX, kEnums);
  for (lua_pushnil(lua); lua_next(lua, -2) != 0; lua_pop(lua, 1)) {
    const auto* const type = static_cast<const types::Type*>(lua_touserdata(lua, -2));
    const int64_t* const ours = type->enumerator_value(first);
    const int64_t* const theirs = type->enumerator_value(second);
    if (ours == nullptr || theirs == nullptr) continue;
    if (*ours == *theirs) sharing = type;
    may_differ = may_differ || *ours != *theirs;
  }
  lua_pop(lua, 1);
  if (sharing != nullptr && may_differ) {
    fail(Cause::kInvalid,
         "'{}' and '{}' are one value of {}, but not of all that the check reads; compare with "
         "rawequal, and an enum with its first name",
         printable(first), printable(second), printable(sharing->name));
  }
  return sharing != nullptr;
}

void refuse_scoped_name(lua_State* lua, int one, int other) {
  if (lua_type(lua, one) != LUA_TSTRING || lua_type(lua, other) != LUA_TSTRING) return;
  std::string_view plain = lua_tostring(lua, one), scoped = lua_tostring(lua, other);
  if (plain.size() > scoped.size()) std::swap(plain, scoped);
  if (!scoped.ends_with(plain)) return;
  const std::string_view scope = scoped.substr(0, scoped.size() - plain.size());
  if (!scope.ends_with("::")) return;
  luaL_getsubtable(lua, LUA_REGISTRYINDEX, kEnums);
  for (lua_pushnil(lua); lua_next(lua, -2) != 0; lua_pop(lua, 1)) {
    if (static_cast<const types::Type*>(lua_touserdata(lua, -2))->enumerator_value(plain) !=
        nullptr) {
      fail(Cause::kInvalid, "'{}' is compared with '{}': an enum reads as its name without a scope",
           printable(plain), printable(scoped));
    }
  }
  lua_pop(lua, 1);
}

void refuse_order_of_names(lua_State* lua, int one, int other) {
  if (lua_type(lua, one) != LUA_TSTRING || lua_type(lua, other) != LUA_TSTRING) return;
  const std::string_view first = lua_tostring(lua, one), second = lua_tostring(lua, other);
  if (is_plain_text(lua, lua_tostring(lua, one)) || is_plain_text(lua, lua_tostring(lua, other)))
    return;
  luaL_getsubtable(lua, LUA_REGISTRYINDEX, kEnums);
  for (lua_pushnil(lua); lua_next(lua, -2) != 0; lua_pop(lua, 1)) {
    const auto* const type = static_cast<const types::Type*>(lua_touserdata(lua, -2));
    const int64_t* const ours = type->enumerator_value(first);
    const int64_t* const theirs = type->enumerator_value(second);
    if (ours == nullptr || theirs == nullptr || (*ours <=> *theirs) == (first <=> second)) continue;
    fail(
        Cause::kInvalid,
        "'{}' and '{}' are in another order in {} than in the alphabet: an enum reads as its name, "
        "so look its rank up in a table of your own",
        printable(first), printable(second), printable(type->name));
  }
  lua_pop(lua, 1);
}

bool is_name_of(lua_State* lua, std::string_view name, int64_t number) {
  bool is_found = false;
  luaL_getsubtable(lua, LUA_REGISTRYINDEX, kEnums);
  for (lua_pushnil(lua); lua_next(lua, -2) != 0; lua_pop(lua, 1)) {
    const std::string* const first =
        static_cast<const types::Type*>(lua_touserdata(lua, -2))->enumerator_name(number);
    is_found = is_found || (first != nullptr && *first == name);
  }
  lua_pop(lua, 1);
  return is_found;
}

}  // namespace tickrec::rerun
