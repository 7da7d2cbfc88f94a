#include "state/scripts/outline.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "state/scripts/tokens.hpp"

namespace tickrec::scripts {
namespace {

using Definition = Outline::Definition;

bool opens(std::string_view token) {
  return token == "function" || token == "do" || token == "if" || token == "repeat" ||
         token == "(" || token == "{" || token == "[";
}

bool closes(std::string_view token) {
  return token == "end" || token == "until" || token == ")" || token == "}" || token == "]";
}

std::string name_of(const Definition& definition) {
  return definition.is_local ? Outline::local_name(definition.path.front())
                             : fmt::format("{}", fmt::join(definition.path, "."));
}

class Parser {
 public:
  explicit Parser(std::string_view source) : tokens_(tokens_of(source)) { find_functions(); }

  Outline outline() && {
    std::vector<Statement> statements = defining_statements();
    // One that has to count as an action may name another.
    do {
      outline_.actions = tokens_outside(statements);
    } while (drop_those_named_elsewhere(statements));
    for (const Statement& statement : statements) {
      for (const Definition& one : statement.definitions) outline_.definitions[name_of(one)] = one;
    }
    return std::move(outline_);
  }

 private:
  struct Statement {
    size_t begin = 0, end = 0;
    std::vector<Definition> definitions;
  };
  // One that no other function is around.
  struct OuterFunction {
    size_t number = 0;
    size_t end = SIZE_MAX;
  };

  std::string_view at(size_t index) const { return index < tokens_.size() ? tokens_[index] : ""; }

  // Moves `index` past a name such as `a.b:c`.
  std::vector<std::string_view> take_path(size_t& index) const {
    std::vector<std::string_view> path;
    while (is_name(at(index))) {
      path.push_back(at(index++));
      if (at(index) != "." && at(index) != ":") break;
      ++index;
    }
    return path;
  }

  std::string label_of(size_t function, const std::vector<size_t>& open) const {
    size_t index = function + 1;
    if (is_name(at(index))) return fmt::format("{}", fmt::join(take_path(index), "."));
    if (at(function - 1) == "=") return std::string(at(function - 2));
    if (!open.empty() && at(open.back()) == "(") return fmt::format("{}()", at(open.back() - 1));
    return std::string(at(function - 1));
  }

  void find_functions() {
    std::vector<size_t> open;
    std::optional<size_t> outer;
    for (size_t index = 0; index < tokens_.size(); ++index) {
      if (at(index) == "function") {
        outline_.labels.push_back(label_of(index, open));
        if (!outer) functions_.emplace(outer.emplace(index), OuterFunction{functions_.size()});
      }
      if (opens(at(index))) open.push_back(index);
      if (!closes(at(index)) || open.empty()) continue;
      if (open.back() == outer) functions_[*std::exchange(outer, std::nullopt)].end = index + 1;
      open.pop_back();
    }
  }

  // Moves `index` past literals with operators between them. Empty if there is more to it.
  std::string_view take_value(size_t& index) const {
    const char* const begin = at(index).data();
    for (;; ++index) {
      if (at(index) == "-") ++index;
      if (!is_literal(at(index))) return {};
      const std::string_view last = at(index++);
      if (!is_binary_operator(at(index))) return {begin, last.data() + last.size()};
    }
  }

  // Moves `index` past a name in Lua's library. Empty if it is none, or there is more to it.
  std::string_view take_alias(size_t& index, std::vector<std::string_view>& path) const {
    constexpr auto kNames = std::to_array<std::string_view>(
        {"assert",   "coroutine", "error",        "getmetatable", "ipairs", "math",
         "next",     "pairs",     "pcall",        "rawequal",     "rawget", "rawlen",
         "rawset",   "select",    "setmetatable", "string",       "table",  "tonumber",
         "tostring", "type",      "utf8",         "xpcall"});
    path = take_path(index);
    const std::string_view next = at(index);
    if (!std::ranges::binary_search(kNames, path.front()) || is_binary_operator(next) ||
        is_literal(next) || next == "(" || next == "{" || next == "[")
      return {};
    return {path.front().data(), path.back().data() + path.back().size()};
  }

  // `local a, b = 1, 2`
  std::optional<Statement> values_at(size_t begin) const {
    Statement statement{begin, begin};
    size_t& index = statement.end;
    for (std::string_view before = "local"; at(index) == before; before = ",") {
      if (!is_name(at(++index))) return std::nullopt;
      statement.definitions.push_back({.path = {at(index++)}, .is_local = true});
      if (at(index) == "<" && at(index + 1) == "const") index += 3;
    }
    if (!statement.definitions.empty() && at(index) != "=" && at(index) != "<") {
      for (Definition& definition : statement.definitions) definition.value = "nil";
      return statement;
    }
    std::string_view before = "=";
    for (Definition& definition : statement.definitions) {
      if (at(index++) != std::exchange(before, ",")) return std::nullopt;
      definition.value =
          is_name(at(index)) ? take_alias(index, definition.alias) : take_value(index);
      if (definition.value.empty()) return std::nullopt;
    }
    if (statement.definitions.empty() || at(index) == ",") return std::nullopt;
    return statement;
  }

  // `function a.b() end` or `a.b = function() end`, with `local` or without.
  std::optional<Statement> function_at(size_t begin) const {
    Definition definition{.is_local = at(begin) == "local"};
    size_t keyword = definition.is_local ? begin + 1 : begin;
    if (size_t name = keyword + 1; at(keyword) == "function") {
      definition.path = take_path(name);
    } else {
      definition.path = take_path(keyword);
      if (at(keyword++) != "=") return std::nullopt;
    }
    const auto function = functions_.find(keyword);
    if (function == functions_.end() || definition.path.empty()) return std::nullopt;
    const size_t end = function->second.end;
    if (at(end) == "," || is_binary_operator(at(end))) return std::nullopt;
    definition.function = function->second.number;
    return Statement{begin, end, {definition}};
  }

  std::vector<Statement> defining_statements() const {
    std::vector<Statement> statements;
    int depth = 0;
    for (size_t index = 0; index < tokens_.size();) {
      const std::string_view before = at(index - 1);
      std::optional<Statement> statement;
      if (depth == 0 && before != "," && before != "." && before != "local") {
        statement = function_at(index);
        if (!statement) statement = values_at(index);
      }
      if (statement) {
        index = statement->end;
        statements.push_back(*std::move(statement));
      } else {
        depth += static_cast<int>(opens(at(index))) - static_cast<int>(closes(at(index)));
        ++index;
      }
    }
    return statements;
  }

  std::vector<std::string_view> tokens_outside(const std::vector<Statement>& statements) const {
    std::vector<std::string_view> tokens;
    auto next = statements.begin();
    for (size_t index = 0; index < tokens_.size();) {
      if (next != statements.end() && next->begin == index) {
        index = next++->end;
        continue;
      }
      const auto function = functions_.find(index);
      tokens.push_back(at(index));
      ++index;
      if (function == functions_.end()) continue;
      for (; index < tokens_.size() && at(index) != "("; ++index) tokens.push_back(at(index));
      index = function->second.end;
    }
    return tokens;
  }

  bool drop_those_named_elsewhere(std::vector<Statement>& statements) const {
    const std::set<std::string_view> named(outline_.actions.begin(), outline_.actions.end());
    std::map<std::vector<std::string_view>, int> times_defined;
    for (const Statement& statement : statements) {
      for (const Definition& one : statement.definitions) ++times_defined[one.path];
    }
    // With these, a statement may be skipped, or mean another table.
    const bool is_straight = !named.contains("goto") && !named.contains("_ENV") && !returns_early();
    return std::erase_if(statements, [&](const Statement& statement) {
             return !is_straight ||
                    std::ranges::any_of(statement.definitions, [&](const auto& one) {
                      return named.contains(one.path.back()) || times_defined[one.path] > 1;
                    });
           }) > 0;
  }

  bool returns_early() const {
    int depth = 0;
    for (const std::string_view token : outline_.actions) {
      if (token == "return" && depth > 0) return true;
      depth +=
          static_cast<int>(opens(token) && token != "function") - static_cast<int>(closes(token));
    }
    return false;
  }

  std::vector<std::string_view> tokens_;
  std::map<size_t, OuterFunction> functions_;  // By the index of the keyword.
  Outline outline_;
};

}  // namespace

Outline outline_of(std::string_view source) { return Parser(source).outline(); }

}  // namespace tickrec::scripts
