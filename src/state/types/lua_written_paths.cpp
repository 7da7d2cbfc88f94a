#include "state/types/lua_written_paths.hpp"

#include <algorithm>
#include <utility>

namespace tickrec::types::lua {
namespace {

// A function may call itself with an element of its argument.
constexpr size_t kDeepestElement = 4;

// To their parameters, by the names of the functions.
using WritesByCallee = std::map<std::string, std::set<Write>>;

WritesByCallee writes_of_the_library() {
  WritesByCallee writes;
  for (const char* name : {"insert", "remove", "sort"})
    writes[name].insert({.table = {.parameter = 0}});
  return writes;
}

// Assignments::passed_elements, by the names of the functions that have any.
using PassedElements = std::map<std::string, std::set<size_t>>;

bool is_passed(const Argument& argument, const PassedElements& passed) {
  if (argument.condition == Argument::If::kAlways) return true;
  const auto positions = passed.find(argument.caller);
  if (argument.condition == Argument::If::kItPassesNoElements) return positions == passed.end();
  return positions != passed.end() && positions->second.contains(1);
}

std::set<Write> writes_with_callees(const Assignments& caller, const WritesByCallee& inners,
                                    const WritesByCallee& named, const PassedElements& passed) {
  std::set<Write> writes = caller.writes;
  for (const Argument& argument : caller.arguments) {
    if (!is_passed(argument, passed)) continue;
    const auto& [name, position, table, condition, given_to] = argument;
    const WritesByCallee& callees = inners.contains(name) ? inners : named;
    const auto callee = callees.find(name);
    if (callee == callees.end()) continue;
    for (const Write& write : callee->second) {
      TableRoute written = table;
      written.depth += write.table.depth;
      if (write.table.parameter == position && written.depth <= kDeepestElement)
        writes.insert({written, write.key});
    }
  }
  return writes;
}

std::string_view without_last_part(std::string_view path) {
  return path.substr(0, path.find_last_of(".["));
}

bool ends_with_name(std::string_view path, const std::string& name) {
  return path.ends_with('.' + name);
}

}  // namespace

WrittenPaths::WrittenPaths(const std::vector<Function>& functions) {
  PassedElements passed;
  for (const auto& [names, assignments] : functions) {
    for (const size_t position : assignments.passed_elements) {
      for (const std::string& name : names) passed[name].insert(position);
    }
  }
  WritesByCallee callees = writes_of_the_library();
  std::map<const Assignments*, WritesByCallee> inners;
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    for (const auto& [names, assignments] : functions) {
      WritesByCallee& own = inners[&assignments];
      aliased_.insert(assignments.aliased.begin(), assignments.aliased.end());
      variables_.insert(assignments.upvalues.begin(), assignments.upvalues.end());
      for (const Write& write : writes_with_callees(assignments, own, callees, passed)) {
        if (!write.table.inner.empty()) {
          has_grown |= own[write.table.inner].insert(write).second;
        } else if (write.table.parameter) {
          for (const std::string& name : names) has_grown |= callees[name].insert(write).second;
        } else if (write.table == TableRoute{"_ENV"} && write.key) {
          variables_.insert(*write.key);
        } else {
          writes_.insert(write);
        }
      }
    }
  }
}

bool WrittenPaths::has(std::string_view path, const IsElsewhere& is_elsewhere) const {
  const auto is_variable = [&](const std::string& name) { return ends_with_name(path, name); };
  // It may then lead to other tables than it does in a new room.
  const auto is_assigned = [&](const std::string& name) {
    return variables_.contains(name) || std::ranges::count(writes_, name, &Write::key) > 0;
  };
  const auto is_written = [&](const Write& write) {
    if (write.key && !ends_with_name(path, *write.key)) return false;
    std::string_view table =
        write.key ? path.substr(0, path.size() - write.key->size() - 1) : without_last_part(path);
    for (size_t i = 0; i < write.table.depth; ++i) table = without_last_part(table);
    const auto& [name, parameter, depth, owner, inner] = write.table;
    return ends_with_name(table, name) && (owner.empty() || aliased_.contains(name) ||
                                           is_assigned(owner) || !is_elsewhere(owner, name));
  };
  return std::ranges::any_of(variables_, is_variable) || std::ranges::any_of(writes_, is_written);
}

}  // namespace tickrec::types::lua
