#include "rerun/checks/lua_unsigned.hpp"

#include <cmath>
#include <functional>
#include <optional>
#include <string>

namespace tickrec::rerun {
namespace {

using Wide = __int128;

constexpr const char* kUnsignedType = "tickrec.unsigned";
constexpr int kBitsInAWord = 64;

std::optional<Wide> whole_argument(lua_State* lua, int argument) {
  if (const void* large = luaL_testudata(lua, argument, kUnsignedType))
    return *static_cast<const uint64_t*>(large);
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

int are_equal(lua_State* lua) {
  lua_pushboolean(lua, static_cast<int>(whole_argument(lua, 1) == whole_argument(lua, 2)));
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

}  // namespace

void open_unsigned_library(lua_State* lua) {
  constexpr luaL_Reg kMethods[] = {{"__eq", are_equal},
                                   {"__lt", compare<std::less<>>},
                                   {"__le", compare<std::less_equal<>>},
                                   {"__add", calculate<std::plus<>>},
                                   {"__sub", calculate<std::minus<>>},
                                   {"__mul", calculate<std::multiplies<>>},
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
  luaL_newmetatable(lua, kUnsignedType);
  luaL_setfuncs(lua, kMethods, 0);
  lua_pushboolean(lua, 0);
  lua_setfield(lua, -2, "__metatable");
  lua_pop(lua, 1);
}

void push_unsigned(lua_State* lua, uint64_t value) {
  if (value <= INT64_MAX) return lua_pushinteger(lua, static_cast<lua_Integer>(value));
  *static_cast<uint64_t*>(lua_newuserdatauv(lua, sizeof value, 0)) = value;
  luaL_setmetatable(lua, kUnsignedType);
}

}  // namespace tickrec::rerun
