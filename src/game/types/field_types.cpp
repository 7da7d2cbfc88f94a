#include "game/types/field_types.hpp"

#include <algorithm>
#include <cstdlib>

#include "game/types/type_names.hpp"

namespace tickrec::types {
namespace {

using Layout = DebugTypes::Layout;
using Member = DebugTypes::Member;

// The name of a field's type, or of a part of it, in each build.
struct Names {
  std::string_view before;
  std::string_view after;
};

// The whole name if it has no such argument, so that a change there is still seen.
std::string_view argument(std::string_view name, size_t index) {
  const std::vector<std::string_view> arguments = template_arguments(name);
  return index < arguments.size() ? arguments[index] : name;
}

Names argument(Names names, size_t index) {
  return {argument(names.before, index), argument(names.after, index)};
}

std::string_view element_of_array(std::string_view name) {
  if (name.ends_with(']'))
    return name.substr(0, name.find_last_not_of(' ', name.rfind('[') - 1) + 1);
  return short_name(name) == "array" ? argument(name, 0) : name;
}

bool is_longer_bitset(Names names) {
  const auto bits = [](std::string_view name) {
    return std::strtoull(std::string(argument(name, 0)).c_str(), nullptr, 10);
  };
  return short_name(names.before) == "bitset" && short_name(names.after) == "bitset" &&
         bits(names.after) > bits(names.before);
}

// Such an enum is spelled as its enumerators, whose numbers are checked elsewhere.
bool is_same_unnamed_enum(Names names) {
  return names.before.starts_with('{') &&
         names.after.starts_with(names.before.substr(0, names.before.find(';') + 1));
}

const std::set<Layout>* layouts_named(const DebugTypes& types, std::string_view name) {
  for (const auto& [qualified, layouts] : types.layouts) {
    if (qualified == name || qualified.ends_with(fmt::format("::{}", name))) return &layouts;
  }
  return nullptr;
}

bool is_only_renamed(Names names, const TypeChanges& changes) {
  const auto* const before = layouts_named(changes.original_types(), names.before);
  const auto* const after = layouts_named(changes.patched_types(), names.after);
  // A template's arguments can change what its bytes mean, as a fixed point's scale does.
  return before != nullptr && after != nullptr && *before == *after &&
         !names.before.ends_with('>') &&
         layouts_named(changes.original_types(), names.after) == nullptr;
}

// The standard comparators and hashers are spelled with the key's type, which answers for itself.
bool is_same_policy(Names names) {
  return names.before == names.after ||
         (names.before.starts_with("std::") && names.after.starts_with("std::") &&
          short_name(names.before) == short_name(names.after));
}

bool hides_change(const Match& match, Names names, const TypeChanges& changes);

bool hides_change_in_members(const Match& pair, Names names, const TypeChanges& changes) {
  for (size_t i = 0; i < pair.members.size(); ++i) {
    if (hides_change(*pair.members[i].match, argument(names, i), changes)) return true;
  }
  return false;
}

bool hides_change_in_table(const Match& table, Names names, const TypeChanges& changes) {
  if (short_name(names.before) != short_name(names.after)) return true;
  const bool is_map = short_name(names.before).ends_with("map");
  // The last argument is the allocator.
  for (size_t i = is_map ? 2 : 1; i + 1 < template_arguments(names.before).size(); ++i) {
    if (!is_same_policy(argument(names, i))) return true;
  }
  return is_map ? hides_change_in_members(*table.element, names, changes)
                : hides_change(*table.element, argument(names, 0), changes);
}

// Whether the names differ in a part that the schema does not show, such as a variant's
// alternatives or a map's comparator. A described struct's fields answer for themselves.
bool hides_change(const Match& match, Names names, const TypeChanges& changes) {
  const Type& type = *match.original;
  if (names.before == names.after) return false;
  if (type.kind == TICKREC_TYPE_OPAQUE)
    return !is_longer_bitset(names) && !is_only_renamed(names, changes);
  if (type.kind == TICKREC_TYPE_ENUM) {
    return type.enumerators.empty() && match.patched->kind == TICKREC_TYPE_ENUM &&
           !is_same_unnamed_enum(names) && !is_only_renamed(names, changes);
  }
  if (type.is_pair()) return hides_change_in_members(match, names, changes);
  if (match.element == nullptr || type.kind == TICKREC_TYPE_POINTER) return false;
  if (type.is_table()) return hides_change_in_table(match, names, changes);
  const Names element = type.kind == TICKREC_TYPE_ARRAY
                            ? Names{element_of_array(names.before), element_of_array(names.after)}
                            : argument(names, 0);
  return hides_change(*match.element, element, changes);
}

}  // namespace

void check_field_types(const Match& match, const Layout& original, const Layout& patched,
                       const TypeChanges& changes) {
  for (const Match::Member& field : match.members) {
    const auto before = std::ranges::find(original.members, field.original->name, &Member::name);
    const auto after = std::ranges::find(patched.members, field.original->name, &Member::name);
    if (before == original.members.end() || after == patched.members.end()) continue;
    if (!hides_change(*field.match, {before->type, after->type}, changes)) continue;
    refuse_hand_over(fmt::format("{}::{} changed its type in a way that the schema does not show",
                                 match.original->name, before->name));
  }
}

}  // namespace tickrec::types
