#include "rerun/checks/lua_unsigned.hpp"

#include <charconv>
#include <cmath>
#include <cstring>
#include <functional>
#include <optional>
#include <string>

#include "base/fmt.hpp"
#include "rerun/checks/lua_plumbing.hpp"

namespace tickrec::rerun {
namespace {

using Wide = __int128;

constexpr const char* kUnsignedType = "tickrec.unsigned";
// In the registry. Lua keys a table by an object's identity, so each number has only one.
constexpr const char* kObjectsByBits = "tickrec.unsigned_objects";
constexpr int kBitsInAWord = 64;

std::optional<Wide> whole_argument(lua_State* lua, int argument) {
  if (const auto large = large_unsigned(lua, argument)) return *large;
  return lua_isinteger(lua, argument) != 0 ? std::optional<Wide>(lua_tointeger(lua, argument))
                                           : std::nullopt;
}

// It has the 64 bits to be exact.
long double real_argument(lua_State* lua, int argument) {
  const std::optional<Wide> whole = whole_argument(lua, argument);
  return whole ? static_cast<long double>(*whole) : luaL_checknumber(lua, argument);
}

uint64_t bits_argument(lua_State* lua, int argument) {
  const std::optional<Wide> whole = whole_argument(lua, argument);
  return whole ? static_cast<uint64_t>(*whole) : luaL_checkinteger(lua, argument);
}

// Whole if it is, and fits.
int push_result(lua_State* lua, long double result, bool is_whole) {
  if (is_whole && result >= 0 && result <= UINT64_MAX) {
    push_unsigned(lua, static_cast<uint64_t>(result));
  } else if (is_whole && result >= INT64_MIN && result < 0) {
    lua_pushinteger(lua, static_cast<lua_Integer>(result));
  } else {
    lua_pushnumber(lua, static_cast<lua_Number>(result));
  }
  return 1;
}

template <typename Operation, bool KeepsWhole = true>
int calculate(lua_State* lua) {
  const bool is_whole = KeepsWhole && whole_argument(lua, 1) && whole_argument(lua, 2);
  return push_result(lua, Operation()(real_argument(lua, 1), real_argument(lua, 2)), is_whole);
}

// A whole result that is too large for a word wraps round, in Lua as in the game: a hash needs
// that.
template <typename Operation>
int calculate_in_a_word(lua_State* lua) {
  const long double exact = Operation()(real_argument(lua, 1), real_argument(lua, 2));
  if (!whole_argument(lua, 1) || !whole_argument(lua, 2) || (exact >= INT64_MIN && exact < 0))
    return calculate<Operation>(lua);
  push_unsigned(lua, Operation()(bits_argument(lua, 1), bits_argument(lua, 2)));
  return 1;
}

struct Modulo {
  long double operator()(long double number, long double divisor) const {
    const long double rest = std::fmod(number, divisor);
    return rest != 0 && (rest < 0) != (divisor < 0) ? rest + divisor : rest;
  }
};

struct FloorDivision {
  long double operator()(long double number, long double divisor) const {
    return (number - Modulo()(number, divisor)) / divisor;
  }
};

template <typename Comparison>
int compare(lua_State* lua) {
  lua_pushboolean(lua,
                  static_cast<int>(Comparison()(real_argument(lua, 1), real_argument(lua, 2))));
  return 1;
}

template <typename Operation>
int combine_bits(lua_State* lua) {
  push_unsigned(lua, Operation()(bits_argument(lua, 1), bits_argument(lua, 2)));
  return 1;
}

template <bool IsLeft>
struct Shift {
  uint64_t operator()(uint64_t bits, uint64_t count) const {
    if (count >= kBitsInAWord) return 0;
    return IsLeft ? bits << count : bits >> count;
  }
};

int invert(lua_State* lua) {
  push_unsigned(lua, ~bits_argument(lua, 1));
  return 1;
}

int negate(lua_State* lua) { return push_result(lua, -real_argument(lua, 1), true); }

int as_text(lua_State* lua) {
  lua_pushstring(lua, std::to_string(bits_argument(lua, 1)).c_str());
  return 1;
}

int concatenate(lua_State* lua) {
  luaL_tolstring(lua, 1, nullptr);
  luaL_tolstring(lua, 2, nullptr);
  lua_concat(lua, 2);
  return 1;
}

std::optional<uint64_t> large_numeral(std::string_view numeral) {
  const bool is_hex = numeral.starts_with("0x") || numeral.starts_with("0X");
  if (is_hex) numeral.remove_prefix(2);
  uint64_t value = 0;
  const auto [end, error] =
      std::from_chars(numeral.begin(), numeral.end(), value, is_hex ? 16 : 10);
  const bool is_large = error == std::errc() && end == numeral.end() && value > INT64_MAX;
  return is_large ? std::optional(value) : std::nullopt;
}

int literal(lua_State* lua) {
  push_unsigned(lua, large_numeral(luaL_checkstring(lua, 1)).value_or(0));
  return 1;
}

// Lua's own gives nil for a large number, and rounds its digits to a float.
int to_number(lua_State* lua) {
  if (lua_gettop(lua) != 1) return call_original(lua);
  if (large_unsigned(lua, 1)) return 1;
  const auto large =
      lua_type(lua, 1) == LUA_TSTRING ? large_numeral(lua_tostring(lua, 1)) : std::nullopt;
  if (!large) return call_original(lua);
  push_unsigned(lua, *large);
  return 1;
}

// For a function of `math` that gives back any whole number above zero.
int keep_large(lua_State* lua) {
  if (!large_unsigned(lua, 1)) return call_original(lua);
  lua_settop(lua, 1);
  return 1;
}

void replace_by_bits(lua_State* lua, int argument) {
  lua_pushinteger(lua, static_cast<lua_Integer>(bits_argument(lua, argument)));
  lua_replace(lua, argument);
}

// Lua prints an integer's bits as unsigned for %x, %o and %u. The watchdog may abandon this, so
// it has nothing to destroy.
int format(lua_State* lua) {
  size_t size = 0;
  const char* const given = luaL_checklstring(lua, 1, &size);
  const int count = lua_gettop(lua);
  char* const letters = static_cast<char*>(lua_newuserdatauv(lua, size, 0));
  const std::string_view text(static_cast<char*>(std::memcpy(letters, given, size)), size);
  int argument = 1;
  for (size_t at = text.find('%'); at != text.npos; at = text.find('%', at + 1)) {
    at = text.find_first_not_of("-+ #.0123456789", at + 1);
    if (at == text.npos) break;
    if (text[at] == '%') continue;
    ++argument;
    if (argument > count || !large_unsigned(lua, argument)) continue;
    if (text[at] == 'd' || text[at] == 'i') letters[at] = 'u';
    if (std::strchr("uxXo", text[at]) != nullptr) {
      replace_by_bits(lua, argument);
    } else if (text[at] != 's') {
      lua_pushnumber(lua, static_cast<lua_Number>(real_argument(lua, argument)));
      lua_replace(lua, argument);
    }
  }
  lua_pushlstring(lua, letters, size);
  lua_replace(lua, 1);
  lua_settop(lua, count);
  return call_original(lua);
}

int pack(lua_State* lua) {
  for (int argument = 2; argument <= lua_gettop(lua); ++argument) {
    if (large_unsigned(lua, argument)) replace_by_bits(lua, argument);
  }
  return call_original(lua);
}

// So that an id in an action or a message equals the one in the world.
int unpack(lua_State* lua) {
  const std::string_view options = luaL_checkstring(lua, 1);
  lua_pushvalue(lua, lua_upvalueindex(1));
  lua_pushvalue(lua, 1);
  lua_rotate(lua, 2, 2);
  lua_call(lua, lua_gettop(lua) - 2, LUA_MULTRET);
  luaL_checkstack(lua, LUA_MINSTACK, nullptr);
  int result = 1;
  for (size_t at = 0; at < options.size(); ++at) {
    if (options[at] == 'X') {
      ++at;  // The next option gives only an alignment.
    } else if (std::isalpha(static_cast<unsigned char>(options[at])) != 0 && options[at] != 'x') {
      ++result;
      if (std::strchr("IJLT", options[at]) == nullptr) continue;
      push_unsigned(lua, lua_tointeger(lua, result));
      lua_replace(lua, result);
    }
  }
  return lua_gettop(lua) - 1;
}

}  // namespace

void open_unsigned_library(lua_State* lua) {
  constexpr luaL_Reg kMethods[] = {{"__lt", compare<std::less<>>},
                                   {"__le", compare<std::less_equal<>>},
                                   {"__add", calculate_in_a_word<std::plus<>>},
                                   {"__sub", calculate<std::minus<>>},
                                   {"__mul", calculate_in_a_word<std::multiplies<>>},
                                   {"__div", calculate<std::divides<>, false>},
                                   {"__mod", calculate<Modulo>},
                                   {"__idiv", calculate<FloorDivision>},
                                   {"__unm", negate},
                                   {"__band", combine_bits<std::bit_and<>>},
                                   {"__bor", combine_bits<std::bit_or<>>},
                                   {"__bxor", combine_bits<std::bit_xor<>>},
                                   {"__shl", combine_bits<Shift<true>>},
                                   {"__shr", combine_bits<Shift<false>>},
                                   {"__bnot", invert},
                                   {"__tostring", as_text},
                                   {"__concat", concatenate},
                                   {}};
  define_type(lua, kUnsignedType, kMethods);
  push_weak_table(lua);
  lua_setfield(lua, LUA_REGISTRYINDEX, kObjectsByBits);
  lua_register(lua, kLiteralFunction, literal);
  for (const char* name : {"abs", "ceil", "floor"})
    replace_function(lua, LUA_MATHLIBNAME, name, keep_large);
  replace_function(lua, LUA_GNAME, "tonumber", to_number);
  replace_function(lua, LUA_STRLIBNAME, "format", format);
  replace_function(lua, LUA_STRLIBNAME, "pack", pack);
  replace_function(lua, LUA_STRLIBNAME, "unpack", unpack);
}

std::optional<std::string> as_large_numeral(std::string_view token) {
  if (!large_numeral(token)) return std::nullopt;
  return fmt::format("{}'{}'", kLiteralFunction, token);
}

bool equals_large_unsigned(lua_State* lua, int large, int other) {
  const std::optional<uint64_t> bits = large_unsigned(lua, large);
  if (!bits || lua_type(lua, other) != LUA_TNUMBER) return false;
  return lua_isinteger(lua, other) != 0 ? bits == bits_argument(lua, other)
                                        : real_argument(lua, large) == real_argument(lua, other);
}

std::optional<uint64_t> large_unsigned(lua_State* lua, int argument) {
  const void* const bits = luaL_testudata(lua, argument, kUnsignedType);
  return bits != nullptr ? std::optional(*static_cast<const uint64_t*>(bits)) : std::nullopt;
}

void push_unsigned(lua_State* lua, uint64_t value) {
  if (value <= INT64_MAX) return lua_pushinteger(lua, static_cast<lua_Integer>(value));
  lua_getfield(lua, LUA_REGISTRYINDEX, kObjectsByBits);
  if (lua_rawgeti(lua, -1, static_cast<lua_Integer>(value)) == LUA_TNIL) {
    lua_pop(lua, 1);
    *static_cast<uint64_t*>(lua_newuserdatauv(lua, sizeof value, 0)) = value;
    luaL_setmetatable(lua, kUnsignedType);
    lua_pushvalue(lua, -1);
    lua_rawseti(lua, -3, static_cast<lua_Integer>(value));
  }
  lua_remove(lua, -2);
}

}  // namespace tickrec::rerun
