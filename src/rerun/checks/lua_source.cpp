#include "rerun/checks/lua_source.hpp"

#include <algorithm>
#include <cctype>

#include "rerun/checks/lua_equality.hpp"
#include "rerun/checks/lua_unsigned.hpp"

namespace tickrec::rerun {
namespace {

// The length of the text or comment in long brackets that `source` starts with, or 0.
size_t long_bracket_length(std::string_view source) {
  const size_t second = source.find_first_not_of('=', 1);
  if (!source.starts_with('[') || second == source.npos || source[second] != '[') return 0;
  const std::string closing = ']' + std::string(second - 1, '=') + ']';
  return std::min(source.find(closing), source.size()) + closing.size();
}

// The length of the comment, text, name, numeral or operator that `source` starts with, or else 1.
size_t token_length(std::string_view source) {
  if (source.starts_with("--")) {
    const size_t length = long_bracket_length(source.substr(2));
    return length > 0 ? 2 + length : source.find_first_of("\r\n");
  }
  for (const char* const pair : {"..", "==", "~=", "<=", ">="}) {
    if (source.starts_with(pair)) return 2;
  }
  if (const size_t length = long_bracket_length(source)) return length;
  size_t length = 1;
  if (source[0] == '"' || source[0] == '\'') {
    while (length < source.size() && source[length] != source[0])
      length += source[length] == '\\' ? 2 : 1;
    return length + 1;
  }
  const auto is_in_word = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '_' || c == '.';
  };
  while (is_in_word(source[0]) && length < source.size() && is_in_word(source[length]) &&
         !source.substr(length).starts_with(".."))
    ++length;
  return length;
}

}  // namespace

std::string adapted_source(std::string_view source) {
  std::string adapted;
  while (!source.empty()) {
    const std::string_view token = source.substr(0, token_length(source));
    if (token == "==" || token == "~=") {
      adapted += token == "==" ? kEqualsOperator : kDiffersOperator;
    } else if (token == "[") {
      adapted.append(token).append(kKeyFunction).append("(");
    } else if (token == "]") {
      adapted += ")]";
    } else {
      adapted += as_large_numeral(token).value_or(std::string(token));
    }
    source.remove_prefix(token.size());
  }
  return adapted;
}

}  // namespace tickrec::rerun
