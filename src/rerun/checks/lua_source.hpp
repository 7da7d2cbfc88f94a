#pragma once

#include <string>
#include <string_view>

namespace tickrec::rerun {

// A check as it is compiled: with its large numerals as lua_unsigned.hpp has them, and its `==` and
// `~=` as lua_equality.hpp does. Every line is where it was.
std::string adapted_source(std::string_view source);

}  // namespace tickrec::rerun
