#include "state/types/orderings.hpp"

#include <algorithm>
#include <set>

namespace tickrec::types {

using namespace dwarf;

namespace {

bool is_librarys(const DebugIndex& index, Dwarf_Die record) {
  return index.is_standard(record) || index.qualified_name(record).starts_with("absl::");
}

// Of a template's arguments too.
bool has_only_librarys_classes(const DebugIndex& index, Dwarf_Die entry, int depth) {
  const int tag = tag_of(entry);
  const bool is_class = is_record(tag) && tag != DW_TAG_enumeration_type;
  if (depth == kDeepestNesting || (is_class && !is_librarys(index, entry))) return false;
  if (!is_class && tag != DW_TAG_GNU_template_parameter_pack) return true;
  std::vector<Dwarf_Die> parts = children_of(entry, DW_TAG_GNU_template_parameter_pack);
  for (const Dwarf_Die parameter : children_of(entry, DW_TAG_template_type_parameter)) {
    if (const std::optional<Dwarf_Die> type = plain_type_of(parameter)) parts.push_back(*type);
  }
  return std::ranges::all_of(
      parts, [&](Dwarf_Die part) { return has_only_librarys_classes(index, part, depth + 1); });
}

// The same in every source file, unless the function is private to one.
std::string identity_of(Dwarf_Die function) {
  Dwarf_Attribute attribute;
  const char* name =
      dwarf_formstring(dwarf_attr_integrate(&function, DW_AT_linkage_name, &attribute));
  return name != nullptr ? name : std::to_string(offset_of(origin_of(function)));
}

// If it is a template, only its instances for this key count.
void add_call_operators(Dwarf_Die record, std::string_view key, int depth,
                        std::set<std::string>& found) {
  if (depth == kDeepestNesting) return;
  for (const Dwarf_Die method : children_of(record, DW_TAG_subprogram)) {
    const std::string_view name = name_of(method);
    if (name == "operator()" || (name.starts_with("operator()<") && name.find(key) != name.npos))
      found.insert(identity_of(method));
  }
  for (const Dwarf_Die base : children_of(record, DW_TAG_inheritance)) {
    if (const auto type = plain_type_of(base)) add_call_operators(*type, key, depth + 1, found);
  }
}

CodeRanges ranges_of(Dwarf_Die entry) {
  CodeRanges ranges;
  Dwarf_Addr base = 0, begin = 0, end = 0;
  for (ptrdiff_t next = 0; (next = dwarf_ranges(&entry, next, &base, &begin, &end)) > 0;)
    ranges.emplace_back(begin, end);
  return ranges;
}

bool has_copy(Dwarf_Die entry, const std::set<std::string>& functions,
              const std::function<bool(const CodeRanges&)>& passes, int depth) {
  const int tag = tag_of(entry);
  if (tag == DW_TAG_subprogram && has(entry, DW_AT_declaration)) return false;
  if ((tag == DW_TAG_subprogram || tag == DW_TAG_inlined_subroutine) &&
      name_of(entry).starts_with("operator()") && functions.contains(identity_of(entry))) {
    const CodeRanges ranges = ranges_of(entry);
    if (!ranges.empty() && passes(ranges)) return true;
  }
  bool found = false;
  for_each_child(entry, [&](Dwarf_Die child) {
    found = found || (depth < kDeepestNesting && has_copy(child, functions, passes, depth + 1));
  });
  return found;
}

}  // namespace

bool is_standard_ordering(const DebugIndex& index, Dwarf_Die ordering, Dwarf_Die key) {
  return is_record(tag_of(ordering)) && is_librarys(index, ordering) &&
         !name_of(ordering).starts_with("function<") && has_only_librarys_classes(index, key, 0);
}

bool has_copy_of_ordering(const DebugIndex& index, const Type& table,
                          const std::function<bool(const CodeRanges&)>& passes) {
  const std::optional<Dwarf_Die> ordering = index.entry_at(table.own_ordering);
  // A std::function's own code says nothing of what it holds.
  if (!ordering || table.ordering == "function") return false;
  std::set<std::string> operators;
  add_call_operators(*ordering, table.key().name, 0, operators);
  return std::ranges::any_of(index.units,
                             [&](Dwarf_Die unit) { return has_copy(unit, operators, passes, 0); });
}

}  // namespace tickrec::types
