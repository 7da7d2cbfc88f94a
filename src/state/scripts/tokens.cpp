#include "state/scripts/tokens.hpp"

#include <algorithm>
#include <array>
#include <cctype>
#include <string>

namespace tickrec::scripts {
namespace {

bool is_digit(char c) { return c >= '0' && c <= '9'; }
bool is_in_name(char c) { return std::isalnum(static_cast<unsigned char>(c)) != 0 || c == '_'; }

bool starts_numeral(std::string_view source) {
  return is_digit(source[0]) || (source[0] == '.' && source.size() > 1 && is_digit(source[1]));
}

// Of the text or comment in long brackets that `source` starts with, or 0.
size_t long_bracket_length(std::string_view source) {
  const size_t second = source.find_first_not_of('=', 1);
  if (!source.starts_with('[') || second == source.npos || source[second] != '[') return 0;
  const std::string closing = ']' + std::string(second - 1, '=') + ']';
  return std::min(source.find(closing), source.size()) + closing.size();
}

size_t numeral_length(std::string_view source) {
  const std::string_view exponent =
      source.starts_with("0x") || source.starts_with("0X") ? "pP" : "eE";
  size_t length = 1;
  for (; length < source.size(); ++length) {
    const char c = source[length];
    const bool is_sign = (c == '+' || c == '-') && exponent.find(source[length - 1]) != source.npos;
    if (!is_in_name(c) && c != '.' && !is_sign) break;
  }
  return length;
}

// Of the comment or token that `source` starts with. It may reach past the end.
size_t token_length(std::string_view source) {
  if (source.starts_with("--")) {
    const size_t length = long_bracket_length(source.substr(2));
    return length > 0 ? 2 + length : source.find_first_of("\r\n");
  }
  if (starts_numeral(source)) return numeral_length(source);
  if (is_in_name(source[0])) return std::ranges::find_if_not(source, is_in_name) - source.begin();
  for (const std::string_view sign :
       {"...", "..", "==", "~=", "<=", ">=", "<<", ">>", "//", "::"}) {
    if (source.starts_with(sign)) return sign.size();
  }
  if (source[0] == '[') return std::max<size_t>(long_bracket_length(source), 1);
  if (source[0] != '"' && source[0] != '\'') return 1;
  size_t length = 1;
  while (length < source.size() && source[length] != source[0])
    length += source[length] == '\\' ? 2 : 1;
  return length + 1;
}

}  // namespace

std::vector<std::string_view> tokens_of(std::string_view source) {
  std::vector<std::string_view> tokens;
  while (!source.empty()) {
    const bool is_space = std::isspace(static_cast<unsigned char>(source[0])) != 0;
    const std::string_view token = source.substr(0, is_space ? 1 : token_length(source));
    source.remove_prefix(token.size());
    if (!is_space && !token.starts_with("--")) tokens.push_back(token);
  }
  return tokens;
}

bool is_name(std::string_view token) {
  constexpr auto kKeywords = std::to_array<std::string_view>(
      {"and",      "break",  "do",   "else", "elseif", "end",  "false", "for",
       "function", "goto",   "if",   "in",   "local",  "nil",  "not",   "or",
       "repeat",   "return", "then", "true", "until",  "while"});
  return !token.empty() && is_in_name(token[0]) && !is_digit(token[0]) &&
         !std::ranges::binary_search(kKeywords, token);
}

bool is_literal(std::string_view token) {
  return !token.empty() && (starts_numeral(token) || token[0] == '"' || token[0] == '\'' ||
                            (token[0] == '[' && token.size() > 1) || token == "true" ||
                            token == "false" || token == "nil");
}

bool is_numeral(std::string_view token) { return !token.empty() && starts_numeral(token); }

bool is_binary_operator(std::string_view token) {
  constexpr auto kOperators = std::to_array<std::string_view>(
      {"+",  "-",  "*", "/",  "//", "%",  "^",  "&",  "|",   "~", "<<",
       ">>", "..", "<", "<=", ">",  ">=", "==", "~=", "and", "or"});
  return std::ranges::count(kOperators, token) > 0;
}

int line_of(std::string_view token, std::string_view source) {
  return 1 + static_cast<int>(std::count(source.data(), token.data(), '\n'));
}

}  // namespace tickrec::scripts
