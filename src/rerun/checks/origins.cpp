#include "rerun/checks/origins.hpp"

#include <algorithm>

#include "state/scripts/tokens.hpp"

namespace tickrec::rerun {
namespace {

bool consumes(std::string_view token) {
  return scripts::is_binary_operator(token) && !is_among(token, {"and", "or"});
}

}  // namespace

Origins::Origins(const Expressions& source) : source_(source) {
  Names passed_on;
  std::set<size_t> printed;  // The last tokens of a message's arguments.
  for (size_t i = 0; i < source.size(); ++i) {
    const std::string_view token = source.at(i);
    if (token == "=") read_assignment(i);
    if (is_among(token, {"expect", "note", "format"}) && source.at(i + 1) == "(") {
      bool is_message = token != "expect";
      for (size_t next = i + 2; next < source.partner(i + 1); next = source.partner(next) + 1) {
        is_message |= source.at(next) == ",";
        if (is_message && is_among(source.at(next + 1), {",", ")"})) printed.insert(next);
      }
    }
    if (token == "function" || token == "for") read_variables(i);
    if (is_bitwise(token) || token == "byte" || (token == "unpack" && source.at(i - 2) != "table"))
      assigned_[kAny].insert(kBits);
    if (token.size() > 2 && is_among(token.substr(0, 1), {"'", "\""}))
      passed_on.insert(token.substr(1, token.size() - 2));
    if (source.at(i - 1) != ".") continue;
    const bool is_consumed =
        consumes(source.at(i + 1)) || source.at(i + 1) == "]" || printed.contains(i) ||
        (source.at(i + 1) != "." && consumes(source.at(source.start_of_path(i) - 1)));
    (is_consumed ? consumed_ : passed_on).insert(token);
  }
  std::erase_if(consumed_, [&](std::string_view name) { return passed_on.contains(name); });
}

void Origins::add_direct(Expressions::Range operand, Names& names) const {
  const std::vector<std::string_view> operators = source_.operators_in(operand);
  const size_t last = operand.end - 1;
  if (!operators.empty()) {
    if (std::ranges::any_of(operators, is_bitwise) &&
        std::ranges::none_of(operators, is_comparison))
      names.insert(kBits);
  } else if (scripts::is_name(source_.at(last))) {
    names.insert(source_.at(last));
  } else if (source_.partner(last) != operand.first || source_.at(last) == "...") {
    names.insert(kAny);
  } else if (source_.at(last) == ")") {
    add_results(operand.first + 1, names);
  }
}

// `and` gives its left operand only if that is nil or false.
void Origins::add_results(size_t first, Names& names) const {
  for (const Expressions::Range operand : source_.operands_from(first)) {
    if (source_.at(operand.end) != "and") add_direct(operand, names);
  }
}

void Origins::read_assignment(size_t equals) {
  std::vector<std::string_view> targets;
  for (size_t after = equals; after > 0 && after <= equals;) {
    const size_t last = after - (source_.at(after - 1) == ">" ? 4 : 1);  // As in `x <const>`.
    targets.insert(targets.begin(), source_.at(last));
    after = source_.start_of_path(last) - 1;
    if (source_.is_in_table(equals) || source_.at(after) != ",") break;
  }
  size_t first = equals + 1;
  for (const std::string_view target : targets) {
    // An element is read as kAny, which needs no assignment.
    Names& names = assigned_[target];
    if (first == 0) {
      names.insert(kAny);
      continue;
    }
    add_results(first, names);
    // A running sum is never nil, so it can be tested only in C's sense.
    if (source_.at(first) == target && is_among(source_.at(first + 1), {"+", "-"}))
      names.insert(kBits);
    targets_[first] = target;
    const std::vector<Expressions::Range> operands = source_.operands_from(first);
    first =
        !operands.empty() && source_.at(operands.back().end) == "," ? operands.back().end + 1 : 0;
  }
}

// A function's parameters, or the variables of a `for ... in`.
void Origins::read_variables(size_t keyword) {
  size_t first = keyword + 1;
  if (source_.at(keyword) == "function") {
    while (!is_among(source_.at(first++), {"(", ""})) continue;
  }
  size_t end = first;
  while (scripts::is_name(source_.at(end)) || source_.at(end) == ",") ++end;
  if (source_.at(end) == "=") return;
  if (source_.at(end) == "in" && is_among(source_.at(end + 1), {"each", "pairs", "ipairs"}))
    ++first;
  for (size_t i = first; i < end; ++i) assigned_[source_.at(i)].insert(kAny);
}

Origins::Names Origins::of(Expressions::Range operand) const {
  Names names;
  add_direct(operand, names);
  for (std::vector<std::string_view> pending(names.begin(), names.end()); !pending.empty();) {
    const auto sources = assigned_.find(pending.back());
    pending.pop_back();
    if (sources == assigned_.end()) continue;
    for (const std::string_view name : sources->second) {
      if (names.insert(name).second) pending.push_back(name);
    }
  }
  return names;
}

std::string_view Origins::target_of(size_t first) const {
  const auto found = targets_.find(first);
  return found != targets_.end() ? found->second : "";
}

}  // namespace tickrec::rerun
