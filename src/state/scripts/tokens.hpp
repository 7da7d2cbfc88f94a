#pragma once

#include <string_view>
#include <vector>

namespace tickrec::scripts {

// The names, keywords, numerals, quoted texts and operators of Lua source, without its spaces and
// comments. Each is a part of `source`, and none is empty. It takes any bytes, but the result means
// something only if they compile.
std::vector<std::string_view> tokens_of(std::string_view source);

// False for a keyword.
bool is_name(std::string_view token);
// A numeral, a quoted text, `true`, `false` or `nil`.
bool is_literal(std::string_view token);
bool is_numeral(std::string_view token);
bool is_binary_operator(std::string_view token);
// Of a token of that source. The first is 1.
int line_of(std::string_view token, std::string_view source);

}  // namespace tickrec::scripts
