#include "state/types/moved_variables.hpp"

#include <algorithm>

namespace tickrec::types {
namespace {

// Of one struct's parts, however it is nested.
constexpr size_t kMostVariables = 1000;

Field within(const Field& outer, const Field& inner) {
  return {outer.name + "." + inner.name, outer.offset + inner.offset, inner.type};
}

}  // namespace

std::string_view last_name(std::string_view name) {
  name.remove_prefix(name.find_last_of(".:") + 1);
  for (const std::string_view prefix : {"g_", "m_", "s_"}) {
    if (name.starts_with(prefix)) name.remove_prefix(prefix.size());
  }
  return name.substr(0, name.find_last_not_of('_') + 1);
}

void add_with_parts(const Variable& variable, std::vector<Variable>& all) {
  if (variable.name.empty() || all.size() >= kMostVariables) return;
  all.push_back(variable);
  if (variable.type->kind != Kind::kStruct) return;
  for (const Field& field : variable.type->fields) {
    // The standard library's have reserved names.
    if (!field.name.empty() && !field.name.starts_with('_'))
      add_with_parts({within(variable, field), true}, all);
  }
}

std::vector<Variable> lone_variables(const Match& holder, Side side) {
  std::vector<Variable> lone;
  for (const Field& field : holder.types[side]->fields) {
    if (holder.is_new(field, side) && !field.name.starts_with('(')) add_with_parts({field}, lone);
  }
  for (const Match::Member& member : holder.members) {
    const Match& inner = *member.match;
    if (inner.same_bytes || !inner.is_compatible || inner.original().kind != Kind::kStruct ||
        inner.patched().kind != Kind::kStruct)
      continue;
    for (const Variable& field : lone_variables(inner, side)) {
      if (lone.size() < kMostVariables)
        lone.push_back({within(*member.fields[side], field), field.is_part});
    }
  }
  return lone;
}

std::string_view outermost_name(const Field& variable) {
  return std::string_view(variable.name).substr(0, variable.name.find('.'));
}

std::vector<Both<const Variable*>> pair_by_name(const Both<std::vector<Variable>>& variables) {
  std::map<std::string_view, Both<std::vector<const Variable*>>> by_name;
  for (const Side side : kSides) {
    for (const Variable& one : variables[side]) by_name[last_name(one.name)][side].push_back(&one);
  }
  std::vector<Both<const Variable*>> pairs;
  for (const Variable& ours : variables[kOriginal]) {
    const auto& [own, others] = by_name[last_name(ours.name)];
    const auto holds_it = [&](const Both<const Variable*>& pair) {
      return ours.name.starts_with(pair[kOriginal]->name + ".");
    };
    if (own.size() == 1 && others.size() == 1 && !(ours.is_part && others.front()->is_part) &&
        std::ranges::none_of(pairs, holds_it))
      pairs.push_back({&ours, others.front()});
  }
  return pairs;
}

}  // namespace tickrec::types
