#include "state/types/standard_layouts.hpp"

#include <algorithm>

namespace tickrec::types {

using namespace dwarf;

namespace {

enum class Likeness : uint8_t { kNone, kSameName, kSameEntry };

// Each source file has its own entry for a type, and may hold a container that only another fills.
Likeness likeness(const DebugIndex& index, std::optional<Dwarf_Die> found, Dwarf_Die wanted,
                  int depth = 0) {
  if (!found || depth == kDeepestNesting) return Likeness::kNone;
  if (found->addr == wanted.addr) return Likeness::kSameEntry;
  Dwarf_Word sizes[2]{};
  dwarf_aggregate_size(&*found, &sizes[0]);
  dwarf_aggregate_size(&wanted, &sizes[1]);
  if (tag_of(*found) != tag_of(wanted) || sizes[0] != sizes[1] ||
      name_of(*found) != name_of(wanted) ||
      index.qualified_name(*found) != index.qualified_name(wanted))
    return Likeness::kNone;
  const std::optional<Dwarf_Die> element =
      tag_of(wanted) == DW_TAG_array_type ? plain_type_of(wanted) : std::nullopt;
  return element ? likeness(index, plain_type_of(*found), *element, depth + 1)
                 : Likeness::kSameName;
}

template <typename Judge>
std::optional<Dwarf_Die> best_instance(const DebugIndex& index, std::string_view name,
                                       const Judge& judge) {
  const auto instances = index.standard_parts.find(name);
  if (instances == index.standard_parts.end()) return std::nullopt;
  std::optional<Dwarf_Die> best;
  for (const Dwarf_Die instance : instances->second) {
    const Likeness found = judge(instance);
    if (found == Likeness::kSameEntry) return instance;
    if (found == Likeness::kSameName && !best) best = instance;
  }
  return best;
}

// The name of a template's instance spells its arguments. Most instances need no closer look.
bool may_be_of(Dwarf_Die instance, Dwarf_Die argument) {
  const std::string_view name = is_record(tag_of(argument)) ? name_of(argument) : "";
  return name_of(instance).find(name.substr(0, name.find('<'))) != std::string_view::npos;
}

}  // namespace

std::optional<Dwarf_Die> find_pair(const DebugIndex& index, Dwarf_Die key, Dwarf_Die value) {
  return best_instance(index, "pair", [&](Dwarf_Die pair) {
    if (!may_be_of(pair, key) || !may_be_of(pair, value)) return Likeness::kNone;
    const std::vector<Dwarf_Die> members = children_of(pair, DW_TAG_member);
    if (members.size() != 2 || !has_const_type(members[0])) return Likeness::kNone;
    return std::min(likeness(index, plain_type_of(members[0]), key),
                    likeness(index, plain_type_of(members[1]), value));
  });
}

std::optional<uint64_t> find_place_in_node(const DebugIndex& index, std::string_view node,
                                           Dwarf_Die element) {
  const std::optional<Dwarf_Die> found = best_instance(index, node, [&](Dwarf_Die instance) {
    if (!may_be_of(instance, element)) return Likeness::kNone;
    const std::vector<Dwarf_Die> arguments = children_of(instance, DW_TAG_template_type_parameter);
    return arguments.empty() ? Likeness::kNone
                             : likeness(index, plain_type_of(arguments.front()), element);
  });
  return found ? offset_of_member(*found, "_M_storage") : std::nullopt;
}

}  // namespace tickrec::types
