#include "rerun/checks/expressions.hpp"

#include <algorithm>

#include "state/scripts/tokens.hpp"

namespace tickrec::rerun {

bool is_among(std::string_view token, std::initializer_list<std::string_view> tokens) {
  return std::ranges::count(tokens, token) > 0;
}

bool is_comparison(std::string_view token) {
  return is_among(token, {"==", "~=", "<", "<=", ">", ">="});
}

bool is_bitwise(std::string_view token) { return is_among(token, {"&", "|", "~", "<<", ">>"}); }

Expressions::Expressions(std::string_view source) : tokens_(scripts::tokens_of(source)) {
  std::vector<size_t> open;
  for (size_t i = 0; i < size(); ++i) {
    partners_.push_back(i);
    are_in_table_.push_back(!open.empty() && at(open.back()) == "{");
    if (is_among(at(i), {"(", "[", "{", "function", "do", "if"})) open.push_back(i);
    if (!is_among(at(i), {")", "]", "}", "end"}) || open.empty()) continue;
    std::swap(partners_[i], partners_[open.back()]);
    open.pop_back();
  }
}

bool Expressions::ends_value(size_t index) const {
  return scripts::is_name(at(index)) || scripts::is_literal(at(index)) ||
         is_among(at(index), {")", "]", "}", "...", "end"});
}

bool Expressions::ends_before(size_t index, size_t first) const {
  const std::string_view token = at(index);
  if (scripts::is_name(token) || token == "function") return index > first && ends_value(index - 1);
  return is_among(token, {"",      ",",    ";",     "=",     "::",     ")",      "]",    "}",
                          "break", "do",   "else",  "end",   "elseif", "for",    "goto", "if",
                          "in",    "then", "local", "until", "repeat", "return", "while"});
}

std::vector<Expressions::Range> Expressions::operands_from(size_t first) const {
  std::vector<Range> operands;
  size_t end = first;
  for (; !ends_before(end, first); end = partner(end) + 1) {
    if (!is_among(at(end), {"and", "or"})) continue;
    operands.push_back({first, end});
    first = end + 1;
  }
  if (end > first) operands.push_back({first, end});
  return operands;
}

Expressions::Range Expressions::negated_from(size_t first) const {
  size_t end = first;
  // Only `^` binds more tightly.
  while (!ends_before(end, first) &&
         !(ends_value(end - 1) && scripts::is_binary_operator(at(end)) && at(end) != "^"))
    end = partner(end) + 1;
  return {first, end};
}

size_t Expressions::start_of_path(size_t last) const {
  for (size_t first = last;;) {
    first = std::min(first, partner(first));
    if (first >= 2 && is_among(at(first - 1), {".", ":"})) {
      first -= 2;
    } else if (is_among(at(first), {"(", "["}) &&
               (scripts::is_name(at(first - 1)) || is_among(at(first - 1), {")", "]"}))) {
      --first;
    } else {
      return first;
    }
  }
}

std::vector<std::string_view> Expressions::operators_in(Range range) const {
  std::vector<std::string_view> found;
  for (size_t i = range.first; i < range.end; i = partner(i) + 1) {
    if (scripts::is_binary_operator(at(i)) || is_among(at(i), {"not", "#"})) found.push_back(at(i));
  }
  return found;
}

}  // namespace tickrec::rerun
