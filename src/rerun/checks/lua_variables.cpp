#include "rerun/checks/lua_variables.hpp"

#include <bit>
#include <map>

#include "format/object.hpp"
#include "rerun/checks/lua_enums.hpp"
#include "rerun/checks/lua_plumbing.hpp"
#include "rerun/checks/lua_unsigned.hpp"

namespace tickrec::rerun {
namespace {

std::optional<Bytes> spell_scalar(lua_State* lua, int index) {
  switch (lua_type(lua, index)) {
    case LUA_TNIL:
      return "n;";
    case LUA_TBOOLEAN:
      return fmt::format("b{};", lua_toboolean(lua, index));
    case LUA_TSTRING:
      return fmt::format("s{}:{}", lua_rawlen(lua, index), text_at(lua, index));
    case LUA_TNUMBER:
      if (lua_isinteger(lua, index) != 0) return fmt::format("i{};", lua_tointeger(lua, index));
      return fmt::format("f{};", std::bit_cast<uint64_t>(lua_tonumber(lua, index)));
    default:
      if (const EnumValue* value = enum_at(lua, index))
        return fmt::format("e{}={};", value->type->name, value->number);
      if (const auto number = large_unsigned(lua, index)) return fmt::format("u{};", *number);
      if (lua_getmetatable(lua, index) != 0) {
        lua_pop(lua, 1);
        return std::nullopt;
      }
      if (lua_type(lua, index) != LUA_TUSERDATA) return std::nullopt;
      // A library's own state, such as that of math.random.
      return fmt::format("r{};",
                         to_hex(BytesView(static_cast<const char*>(lua_touserdata(lua, index)),
                                          lua_rawlen(lua, index))));
  }
}

// Numbers tables and functions as it meets them, and spells each once, in that order.
class Walk {
 public:
  explicit Walk(lua_State* lua) : lua_(lua), objects_(lua_gettop(lua) + 1) { lua_newtable(lua); }

  std::optional<Bytes> digest() {
    lua_pushglobaltable(lua_);
    take_value();
    for (size_t number = 1; is_comparable_ && number <= numbers_.size(); ++number) {
      const int type = lua_rawgeti(lua_, objects_, static_cast<lua_Integer>(number));
      type == LUA_TTABLE ? spell_table() : spell_function();
      lua_settop(lua_, objects_);
    }
    if (!is_comparable_) return std::nullopt;
    return format::object_id(text_).bytes();
  }

 private:
  void add(BytesView more) {
    constexpr size_t kLongestText = 1 << 20;
    text_ += more;
    if (text_.size() > kLongestText) text_ = format::object_id(text_).bytes();
  }

  // Pops it.
  void take_value() {
    if (lua_istable(lua_, -1) || lua_isfunction(lua_, -1)) {
      const auto met = numbers_.try_emplace(lua_topointer(lua_, -1), std::ssize(numbers_) + 1);
      add(fmt::format("o{};", met.first->second));
      return lua_rawseti(lua_, objects_, met.first->second);
    }
    const std::optional<Bytes> scalar = spell_scalar(lua_, lua_gettop(lua_));
    is_comparable_ &= scalar.has_value();
    if (scalar) add(*scalar);
    lua_pop(lua_, 1);
  }

  void spell_table() {
    const int table = lua_gettop(lua_), values = table + 1;
    lua_newtable(lua_);
    std::multimap<Bytes, lua_Integer> places;
    for (lua_pushnil(lua_); lua_next(lua_, table) != 0;) {
      const std::optional<Bytes> key = spell_scalar(lua_, values + 1);
      is_comparable_ &= key.has_value();
      lua_rawseti(lua_, values, places.emplace(key.value_or(""), std::ssize(places) + 1)->second);
    }
    add("{");
    for (const auto& [key, place] : places) {
      add(key);
      lua_rawgeti(lua_, values, place);
      take_value();
    }
  }

  void spell_function() {
    const auto add_code = [](lua_State* /*lua*/, const void* code, size_t size, void* walk) {
      static_cast<Walk*>(walk)->add({static_cast<const char*>(code), size});
      return 0;
    };
    add("(");
    lua_dump(lua_, add_code, this, 1);
    for (int upvalue = 1; lua_getupvalue(lua_, -1, upvalue) != nullptr; ++upvalue) {
      take_value();
      const auto met = upvalues_.try_emplace(lua_upvalueid(lua_, -1, upvalue), upvalues_.size());
      add(fmt::format("v{};", met.first->second));
    }
  }

  lua_State* const lua_;
  const int objects_;  // Where the stack has a list of them.
  std::map<const void*, lua_Integer> numbers_;
  std::map<const void*, size_t> upvalues_;  // Two functions may share one.
  Bytes text_;
  bool is_comparable_ = true;
};

}  // namespace

std::optional<Bytes> digest_of_variables(lua_State* lua) { return Walk(lua).digest(); }

}  // namespace tickrec::rerun
