#include "rerun/checks/lua_source.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <utility>
#include <vector>

#include "rerun/checks/lua_equality.hpp"
#include "rerun/checks/lua_order.hpp"
#include "rerun/checks/lua_own_tables.hpp"
#include "rerun/checks/lua_unsigned.hpp"

namespace tickrec::rerun {
namespace {

constexpr std::array kHelpers = {kKeyFunction, kEqualsMark, kDiffersMark,
                                 kLeftMark,    kRightMark,  kLiteralFunction};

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
  for (const char* const pair : {"..", "==", "~=", "<=", ">=", "<<", ">>"}) {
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

bool is_space_or_comment(std::string_view token) {
  return std::isspace(static_cast<unsigned char>(token[0])) != 0 || token.starts_with("--");
}

bool is_equality(std::string_view token) { return token == "==" || token == "~="; }

// Takes it off `source`. Empty at the end.
std::string_view next_in_code(std::string_view& source) {
  while (!source.empty()) {
    const std::string_view token = source.substr(0, token_length(source));
    source.remove_prefix(token.size());
    if (!is_space_or_comment(token)) return token;
  }
  return {};
}

// Of the `<const>` or `<close>` that `source` starts with, or 0.
size_t attribute_length(std::string_view source) {
  std::string_view rest = source;
  if (!source.starts_with('<') || next_in_code(rest) != "<") return 0;
  const std::string_view name = next_in_code(rest);
  const bool is_one = (name == "const" || name == "close") && next_in_code(rest) == ">";
  return is_one ? source.size() - rest.size() : 0;
}

bool is_word(std::string_view token) {
  return std::isalpha(static_cast<unsigned char>(token[0])) != 0 || token[0] == '_' ||
         (token[0] == '.' && token != "..");
}

// Whether the tokens on either side of a comparison show that an operand is a number.
bool compares_a_number(std::string_view before_left, std::string_view left, std::string_view rest) {
  const auto is_numeral = [](std::string_view token) {
    return token.find_first_of("0123456789") == 0;
  };
  const auto calculates = [](std::string_view token) {
    return token.find_first_of("+-*/%^#") == 0;
  };
  const std::string_view right = next_in_code(rest);
  if (left.empty() || right.empty()) return false;
  return is_numeral(left) || (is_word(left) && calculates(before_left)) || is_numeral(right) ||
         calculates(right) || (is_word(right) && calculates(next_in_code(rest)));
}

// A duration's count is the way to use that as a position.
bool names_a_field(std::string_view word) {
  return is_word(word) && word.find('.') != word.npos && !word.ends_with(".__r");
}

// Whether a table after that token, in a source that compiles, is a call's argument: `f{...}`.
bool ends_a_callee(std::string_view token) {
  constexpr auto kBeforeAValue = std::to_array<std::string_view>(
      {"and", "elseif", "if", "in", "not", "or", "return", "until", "while"});
  if (token.empty() || std::ranges::count(kBeforeAValue, token) > 0) return false;
  return std::isalnum(static_cast<unsigned char>(token.back())) != 0 ||
         token.substr(token.size() - 1).find_first_of("_)]}\"'") == 0;
}

}  // namespace

std::string adapted_source(std::string_view source) {
  // As locals, so that they are found whatever the check makes of `_ENV`.
  std::string adapted = fmt::format("local {0} = {0};", fmt::join(kHelpers, ","));
  std::string_view previous, before_previous;  // Neither a space nor a comment.
  std::vector<bool> are_arguments;             // Of the tables that are open.
  std::vector<bool> are_paths;  // Of the keys that are open, as far as they have come.
  while (!source.empty()) {
    const std::string_view token =
        source.substr(0, std::max(token_length(source), attribute_length(source)));
    if (!are_paths.empty() && token != "[" && token != "]" && !is_space_or_comment(token) &&
        !is_word(token))
      are_paths.back() = false;
    if (is_equality(token)) {
      adapted.append(">").append(token == "==" ? kEqualsMark : kDiffersMark).append("<");
    } else if (token == "<" || token == ">" || token == "<=" || token == ">=") {
      adapted += compares_a_number(before_previous, previous, source.substr(token.size()))
                     ? std::string(token)
                     : fmt::format("|{}{}{}|", kLeftMark, token, kRightMark);
    } else if (token == "[") {
      adapted.append(token).append(kKeyFunction).append("(");
      are_paths.push_back(true);
    } else if (token == "]" && !are_paths.empty()) {
      if (are_paths.back() && names_a_field(previous)) adapted.append(",").append(kKeyFunction);
      adapted += ")]";
      are_paths.pop_back();
    } else if (token == "{") {
      are_arguments.push_back(ends_a_callee(previous));
      adapted.append(are_arguments.back() ? "(" : "").append(kBeforeOwnTable).append(token);
    } else if (token == "}" && !are_arguments.empty()) {
      adapted += are_arguments.back() ? "})" : "}";
      are_arguments.pop_back();
    } else {
      adapted += as_large_numeral(token).value_or(std::string(token));
    }
    if (!is_space_or_comment(token)) before_previous = std::exchange(previous, token);
    source.remove_prefix(token.size());
  }
  return adapted;
}

std::vector<QuotedText> quoted_texts(std::string_view source) {
  const auto is_quoted = [](std::string_view token) { return token.find_first_of("\"'") == 0; };
  std::vector<QuotedText> texts;
  std::string_view previous;
  for (std::string_view token; !(token = next_in_code(source)).empty();) {
    if (is_quoted(token))
      texts.push_back({token.substr(1, token.size() - 2), is_equality(previous)});
    if (is_quoted(previous) && is_equality(token)) texts.back().is_compared = true;
    previous = token;
  }
  return texts;
}

}  // namespace tickrec::rerun
