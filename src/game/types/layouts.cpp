#include "game/types/layouts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "game/types/enum_changes.hpp"
#include "game/types/type_names.hpp"

namespace tickrec::types {

using Layout = DebugTypes::Layout;
using Member = DebugTypes::Member;

bool still_fits(const Layout& original, const Layout& patched) {
  if (!original.is_enum) return original == patched;
  return original.size == patched.size && first_renumbered(original, patched, nullptr) == nullptr;
}

bool may_describe(const Type& type, const std::string& name, const Layout& layout) {
  return !type.name.empty() && type.size == layout.size &&
         short_name(type.name) == short_name(name);
}

std::string first_change(const Layout& original, const Layout& patched) {
  for (const Member& member : patched.members) {
    if (std::ranges::find(original.members, member.name, &Member::name) == original.members.end()) {
      return fmt::format("'{}' is new", member.name);
    }
  }
  const auto [differing, _] = std::ranges::mismatch(original.members, patched.members);
  if (differing != original.members.end())
    return fmt::format("'{}' moved, changed or is gone", differing->name);
  return fmt::format("from {} bytes to {}", original.size, patched.size);
}

uint64_t room_of(const Layout& layout, const Member& member) {
  uint64_t end = layout.size;
  for (const Member& other : layout.members) {
    if (other.offset > member.offset) end = std::min(end, other.offset);
  }
  return end - std::min(end, member.offset);
}

bool has_container(const Layout& layout) {
  constexpr std::array kContainers{"basic_string", "deque",         "list",          "map",
                                   "set",          "unordered_map", "unordered_set", "vector"};
  return std::ranges::any_of(layout.members, [&](const Member& member) {
    return std::ranges::count(kContainers, short_name(member.type)) > 0 &&
           mentions(member.type, "std::allocator");
  });
}

Layout undescribed_part(const Layout& layout, const Type& type) {
  Layout part;
  for (const Member& member : layout.members) {
    if (type.field(member.name) == nullptr) part.members.push_back({member.name, member.type});
  }
  return part;
}

}  // namespace tickrec::types
