// A patch may move a variable into a struct, out of one, or between the root and the globals. Only
// its name then shows that it is the same.
#pragma once

#include "state/types/matches.hpp"

namespace tickrec::types {

struct Variable : Field {
  bool is_part = false;  // Of a struct that is itself new or gone.
  // If it has a type, the variable is in what this points to, and its offset counts from there.
  Field pointer;
};

// Adds that one and, if it is a struct, its fields at any depth. Their names are paths, and their
// offsets count from where its own does.
void add_with_parts(const Variable& variable, std::vector<Variable>& all);
// In that form, what only one side of a struct has, in itself or in an inner struct.
std::vector<Variable> lone_variables(const Match& holder, Side side);
// Without such as "g_" or "m_".
std::string_view last_name(std::string_view path);
std::string_view outermost_name(const Field& variable);
// Those whose last names only they have. A part of one that is paired is left out, and so are two
// parts, as the `x` of two unrelated vectors are.
std::vector<Both<const Variable*>> pair_by_name(const Both<std::vector<Variable>>& variables);

}  // namespace tickrec::types
