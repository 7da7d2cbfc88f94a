// What the name of a type, or a demangled symbol, says about the types within it.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tickrec::types {

// "Cell" for "zoo::Cell" and for "zoo::Cell<std::byte>".
std::string_view short_name(std::string_view name);
// "int" and "less<int>" for "set<int, less<int> >".
std::vector<std::string_view> template_arguments(std::string_view name);
// clang names a lambda by its file and line, which nearly any patch moves.
std::string without_places(std::string name);

// Whether `name` is a whole word of `text` that is followed by `next`.
bool mentions(std::string_view text, std::string_view name, std::string_view next = "");
// True for "kCount", "N_TOOLS" and "NUM_WEAPONS", and not for "kCounter".
bool names_a_count(std::string_view enumerator);
// True for "vector<zoo::Cell>", and not for "vector<Cell*>".
bool holds_by_value(std::string_view type, std::string_view name);
// True for "vector<Cell*>", and not for "vector<pair<int, Cell*>>".
bool is_vector_of_pointers_to(std::string_view type, std::string_view name);
// True for "vector<int Cell::*>", and not for "void (Cell::*)()".
bool points_to_field_of(std::string_view type, std::string_view name);
bool points_to_method_of(std::string_view type, std::string_view name);
// True for "vector<map<pair<int, Cell*>, int>>", and not for "map<int, Cell*>".
bool has_pointer_keys(std::string_view type);

}  // namespace tickrec::types
