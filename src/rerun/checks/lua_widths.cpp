#include "rerun/checks/lua_widths.hpp"

#include <algorithm>
#include <bitset>

#include "state/scripts/tokens.hpp"

namespace tickrec::rerun {
namespace {

constexpr char kWidths = 0;  // In the registry, by its address.

// Each number is known by its last 16 bits.
struct Widths {
  std::bitset<1 << 16> large_unsigned, negative, large_numerals;
};

Widths& widths_of(lua_State* lua) {
  lua_rawgetp(lua, LUA_REGISTRYINDEX, &kWidths);
  auto* const widths = static_cast<Widths*>(lua_touserdata(lua, -1));
  lua_pop(lua, 1);
  return *widths;
}

}  // namespace

void open_widths(lua_State* lua, std::string_view source) {
  Widths& widths = *new (lua_newuserdatauv(lua, sizeof(Widths), 0)) Widths();
  lua_rawsetp(lua, LUA_REGISTRYINDEX, &kWidths);
  for (const std::string_view token : scripts::tokens_of(source)) {
    if (token == "unpack") widths.large_unsigned.set();
    if (!scripts::is_numeral(token) || lua_stringtonumber(lua, std::string(token).c_str()) == 0)
      continue;
    if (const lua_Integer number = lua_tointeger(lua, -1); number > INT32_MAX)
      widths.large_numerals.set(static_cast<uint16_t>(number));
    lua_pop(lua, 1);
  }
}

void note_width(lua_State* lua, const types::Type& type) {
  if (!type.is_number() || type.size > sizeof(uint32_t) || lua_isinteger(lua, -1) == 0) return;
  const lua_Integer number = lua_tointeger(lua, -1);
  if (number > INT32_MAX) widths_of(lua).large_unsigned.set(static_cast<uint16_t>(number));
  if (number < 0) widths_of(lua).negative.set(static_cast<uint16_t>(number));
}

bool are_one_in_32_bits(lua_State* lua, int one, int other) {
  if (lua_isinteger(lua, one) == 0 || lua_isinteger(lua, other) == 0) return false;
  const auto [low, high] = std::minmax({lua_tointeger(lua, one), lua_tointeger(lua, other)});
  if (low >= 0 || low < INT32_MIN || high != (low & UINT32_MAX)) return false;
  const Widths& widths = widths_of(lua);
  const auto bits = static_cast<uint16_t>(high);
  return widths.large_unsigned[bits] || (widths.negative[bits] && widths.large_numerals[bits]);
}

}  // namespace tickrec::rerun
