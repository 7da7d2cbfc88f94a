#include "state/compare/retyped_pointers.hpp"

#include <algorithm>

#include "state/compare/build_pair.hpp"

namespace tickrec::types {
namespace {

// Where a `whole` has a base or a member of that name, at any depth.
void add_places(const Type& whole, std::string_view name, uint64_t offset,
                std::set<uint64_t>& places) {
  if (whole.name == name) places.insert(offset);
  if (whole.kind == Kind::kArray) {
    for (uint64_t i = 0; i < std::min<uint64_t>(whole.length(), 2); ++i)
      add_places(*whole.element, name, offset + i * whole.element->size, places);
  }
  for (const Field& base : whole.bases) {
    if (base.type->name == name) places.insert(offset + base.offset);
  }
  for (const Field& field : whole.fields)
    add_places(*field.type, name, offset + field.offset, places);
}

std::optional<uint64_t> only_place_of(const Type& part, const Type& whole) {
  std::set<uint64_t> places;
  add_places(whole, part.name, 0, places);
  return places.size() == 1 ? std::optional(*places.begin()) : std::nullopt;
}

std::string_view template_of(const Type& type) {
  return std::string_view(type.name).substr(0, type.name.find('<'));
}

}  // namespace

bool RetypedPointers::may_have_other_values(const Match& target) const {
  const Type& before = target.original();
  const Type& after = target.patched();
  if (template_of(before) == template_of(after)) return false;
  const Type* kept = builds_.counterpart(before);
  if (kept == nullptr && !builds_.types(kOriginal).records().contains(after.name)) return false;
  return only_place_of(before, after) != 0 &&
         only_place_of(after, kept != nullptr ? *kept : before) != 0;
}

const std::optional<RetypedPointers::Widened>& RetypedPointers::widened(const Match& pointer) {
  const auto [known, is_new] = widened_.try_emplace(&pointer);
  for (const Side side : kSides) {
    if (is_new && !known->second) known->second = widen(pointer, side);
  }
  return known->second;
}

std::optional<RetypedPointers::Widened> RetypedPointers::widen(const Match& pointer, Side narrow) {
  if (pointer.original().kind != Kind::kPointer || pointer.patched().kind != Kind::kPointer)
    return std::nullopt;
  const Side wide = narrow == kOriginal ? kPatched : kOriginal;
  const Catalogue::TypesByName& records = builds_.types(narrow).records();
  const std::string& name = pointer.types[wide]->element->name;
  if (records.count(name) != 1) return std::nullopt;
  const Type* whole = records.find(name)->second;
  const uint64_t offset = only_place_of(*pointer.types[narrow]->element, *whole).value_or(0);
  if (offset == 0) return std::nullopt;

  Type& to_whole = types_.emplace_back(*pointer.types[narrow]);
  to_whole.element = whole;
  Both<const Type*> types = pointer.types;
  types[narrow] = &to_whole;
  Widened found{&builds_.match(*types[kOriginal], *types[kPatched]), {}};
  found.offsets[narrow] = offset;
  return found;
}

}  // namespace tickrec::types
