#include "rerun/checks/lua_origins.hpp"

#include <array>
#include <cstring>

#include "base/error.hpp"
#include "base/text.hpp"
#include "rerun/checks/lua_names.hpp"
#include "rerun/checks/lua_values.hpp"

namespace tickrec::rerun {
namespace {

using types::Kind;

// In the registry. The first has an Origin for some of this step's texts.
constexpr const char* kTexts = "tickrec.texts";
constexpr const char* kNumbersRead = "tickrec.numbers";
constexpr size_t kShownBytes = 80;

enum class Origin : uint8_t { kOther, kScript, kUnknownType, kCharPointer, kScopedText };

// Of the game's C or C++, in any step so far.
struct NumbersRead {
  bool any = false;
  bool bytes = false;
  // Whether this step has read a script's 0 or false, and its 1 or true. To a script they differ.
  std::array<bool, 2> scripts = {};
  std::array<bool, 2> others = {};  // The same of C's, to which they do not.
  // Whether the latest value read is a number of C's, of which `flags & 4` may have made a 0.
  bool is_latest = false;
  std::array<bool, 2> scripts_numbers = {};  // As `scripts`, but without the booleans.

  // For a 0 or 1 that is compared with its boolean.
  bool may_have_given(size_t number) const {
    return any &&
           (!scripts.at(number) || others.at(number) || (is_latest && !scripts_numbers.at(number)));
  }
};

NumbersRead& numbers_read(lua_State* lua) {
  lua_getfield(lua, LUA_REGISTRYINDEX, kNumbersRead);
  NumbersRead& read = *static_cast<NumbersRead*>(lua_touserdata(lua, -1));
  lua_pop(lua, 1);
  return read;
}

// Of the value on top.
void note_truth_value(lua_State* lua, std::array<bool, 2>& seen) {
  if (lua_isboolean(lua, -1)) seen.at(lua_toboolean(lua, -1)) = true;
  const lua_Number number = lua_type(lua, -1) == LUA_TNUMBER ? lua_tonumber(lua, -1) : -1;
  if (number == 0 || number == 1) seen.at(number == 1 ? 1 : 0) = true;
}

Origin origin_of(const types::Value& text) {
  const types::Type& type = text.type();
  if (type.kind == Kind::kLuaState) return text.is_text() ? Origin::kScript : Origin::kOther;
  const bool leads_to_unknown =
      type.is_pointer() && (type.element == nullptr || type.element->kind == Kind::kForeign);
  if (leads_to_unknown) return text.is_text() ? Origin::kOther : Origin::kUnknownType;
  if (type.kind == Kind::kText) return Origin::kCharPointer;  // As an array is, to C.
  return type.is_pointer() && type.element->is_character ? Origin::kCharPointer : Origin::kOther;
}

std::string_view text_at(lua_State* lua, int index) {
  size_t size = 0;
  const char* const text = luaL_tolstring(lua, index, &size);
  return {text, size};
}

Origin origin_at(lua_State* lua, int index) {
  lua_getfield(lua, LUA_REGISTRYINDEX, kTexts);
  lua_pushvalue(lua, index);
  lua_rawget(lua, -2);
  const auto origin = static_cast<Origin>(lua_tointeger(lua, -1));
  lua_pop(lua, 2);
  return origin;
}

// Its upvalue is the string library.
int index_text(lua_State* lua) {
  const auto shown = [&](int index) {
    return printable(text_at(lua, index).substr(0, kShownBytes));
  };
  const Origin origin = origin_at(lua, 1);
  if (origin == Origin::kUnknownType) {
    fail(Cause::kInvalid,
         "'{}' cannot be read, since the type of what this points to is not known: it is void, or "
         "has no debug information, or is one of several structs of one name",
         shown(2));
  }
  if (lua_type(lua, 2) == LUA_TNUMBER) {
    fail(Cause::kInvalid,
         "a text, as a char array is, has no indexes; write text:byte(index + 1). It ends at its "
         "first zero");
  }
  lua_pushvalue(lua, 2);
  if (lua_rawget(lua, lua_upvalueindex(1)) == LUA_TNIL && origin != Origin::kScript)
    fail(Cause::kInvalid, "there is no field '{}': this reads as the text '{}'", shown(2),
         shown(1));
  return 1;
}

}  // namespace

void open_texts(lua_State* lua) {
  new (lua_newuserdatauv(lua, sizeof(NumbersRead), 0)) NumbersRead();
  lua_setfield(lua, LUA_REGISTRYINDEX, kNumbersRead);
  forget_texts(lua);
  lua_pushliteral(lua, "");
  lua_getmetatable(lua, -1);
  lua_getglobal(lua, LUA_STRLIBNAME);
  lua_pushcclosure(lua, guarded<index_text>, 1);
  lua_setfield(lua, -2, "__index");
  lua_pop(lua, 2);
}

void forget_texts(lua_State* lua) {
  NumbersRead& read = numbers_read(lua);
  read = {.any = read.any, .bytes = read.bytes};
  lua_newtable(lua);
  lua_setfield(lua, LUA_REGISTRYINDEX, kTexts);
}

void note_origin(lua_State* lua, const types::Value& value) {
  NumbersRead& read = numbers_read(lua);
  read.is_latest = value.type().is_number();
  if (read.is_latest) {
    read.any = true;
    read.bytes = read.bytes || value.type().is_byte();
    note_truth_value(lua, read.others);
    return;
  }
  if (value.type().kind == Kind::kLuaState) {
    note_truth_value(lua, read.scripts);
    if (!lua_isboolean(lua, -1)) note_truth_value(lua, read.scripts_numbers);
  }
  if (lua_type(lua, -1) != LUA_TSTRING) return;
  Origin origin = origin_of(value);
  if (origin == Origin::kOther && std::strstr(lua_tostring(lua, -1), "::") != nullptr)
    origin = Origin::kScopedText;
  // The last two do not replace what is known of an equal text.
  if (origin == Origin::kOther ||
      (origin >= Origin::kCharPointer && origin_at(lua, lua_gettop(lua)) != Origin::kOther))
    return;
  lua_getfield(lua, LUA_REGISTRYINDEX, kTexts);
  lua_pushvalue(lua, -2);
  lua_pushinteger(lua, static_cast<lua_Integer>(origin));
  lua_rawset(lua, -3);
  lua_pop(lua, 1);
}

bool is_pointer_to_unknown(lua_State* lua, int index) {
  return lua_type(lua, index) == LUA_TSTRING && origin_at(lua, index) == Origin::kUnknownType;
}

bool is_char_pointer(lua_State* lua, int index) {
  return lua_type(lua, index) == LUA_TSTRING && origin_at(lua, index) == Origin::kCharPointer;
}

bool is_games_scoped_text(lua_State* lua, int index) {
  return lua_type(lua, index) == LUA_TSTRING &&
         std::strstr(lua_tostring(lua, index), "::") != nullptr &&
         origin_at(lua, index) != Origin::kOther;
}

void refuse_other_spelling(lua_State* lua, int one, int other) {
  if (lua_type(lua, one) != LUA_TNUMBER) std::swap(one, other);
  int is_whole = 0;
  const lua_Integer number = lua_tointegerx(lua, one, &is_whole);
  if (lua_type(lua, one) != LUA_TNUMBER || is_whole == 0) return;
  if (lua_isboolean(lua, other) && number == lua_toboolean(lua, other) &&
      numbers_read(lua).may_have_given(number)) {
    fail(Cause::kInvalid,
         "{} is compared with {}, which only C takes for equal; compare a bool with true or false, "
         "and a number with a number, or use rawequal",
         number, number != 0);
  }
  if (lua_type(lua, other) != LUA_TSTRING) return;
  const std::string_view text = text_at(lua, other);
  if (is_name_of(lua, text, number)) {
    fail(Cause::kInvalid, "{} is compared with '{}': an enum reads as its name, so compare names",
         number, printable(text));
  }
  if (text.size() == 1 &&
      (number == text.front() || number == static_cast<uint8_t>(text.front())) &&
      numbers_read(lua).bytes) {
    fail(Cause::kInvalid, "{} is compared with '{}': a char reads as a number; use string.byte",
         number, printable(text));
  }
}

}  // namespace tickrec::rerun
