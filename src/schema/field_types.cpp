#include "schema/field_types.hpp"

#include <algorithm>

#include "schema/refusal.hpp"

namespace tickrec::schema {
namespace {

using Layout = DebugTypes::Layout;
using Member = DebugTypes::Member;

// Whether a field's type could change in a way that the schema does not show, as with a variant's
// alternatives or a map's comparator. A described struct's fields answer for themselves.
bool hides_changes(const Match& match) {
  const Type& type = *match.original;
  if (type.kind == TICKREC_TYPE_OPAQUE) return true;
  if (type.kind == TICKREC_TYPE_ENUM)
    return type.enumerators.empty() && match.patched->kind == TICKREC_TYPE_ENUM;
  if (type.is_pair()) {
    return std::ranges::any_of(
        match.members, [](const Match::Member& member) { return hides_changes(*member.match); });
  }
  if (match.element == nullptr || type.kind == TICKREC_TYPE_POINTER) return false;
  return (type.is_table() && match.element->same_bytes) || hides_changes(*match.element);
}

}  // namespace

void check_field_types(const Match& match, const Layout& original, const Layout& patched) {
  for (const Match::Member& field : match.members) {
    const auto before = std::ranges::find(original.members, field.original->name, &Member::name);
    const auto after = std::ranges::find(patched.members, field.original->name, &Member::name);
    if (before == original.members.end() || after == patched.members.end()) continue;
    if (before->type == after->type || !hides_changes(*field.match)) continue;
    refuse_hand_over(fmt::format("{}::{} changed its type in a way that the schema does not show",
                                 match.original->name, before->name));
  }
}

}  // namespace tickrec::schema
