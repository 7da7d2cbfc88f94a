#include "game/types/matches.hpp"

#include <algorithm>

#include "game/types/number.hpp"
#include "game/types/typed_world.hpp"

namespace tickrec::types {
namespace {

bool is_sequence(const Type& type) { return type.is_container() && !type.is_table(); }

bool are_compatible(const Type& original, const Type& patched) {
  if (original.is_number() || original.is_pointer() || original.is_string() ||
      original.is_table() || is_sequence(original)) {
    return original.is_number() == patched.is_number() &&
           original.is_table() == patched.is_table() &&
           original.is_pointer() == patched.is_pointer() &&
           original.is_string() == patched.is_string() &&
           is_sequence(original) == is_sequence(patched);
  }
  return original.kind == patched.kind &&
         (original.kind != Kind::kOpaque || original.size == patched.size);
}

bool keeps_its_numbers(const Type& original, const Type& patched) {
  return std::ranges::all_of(original.enumerators, [&](const auto& enumerator) {
    return renumber(original, enumerator.second, patched) == enumerator.second;
  });
}

void take_in(Match& parent, const Match& embedded) {
  parent.same_bytes = parent.same_bytes && embedded.same_bytes;
  parent.is_plain = parent.is_plain && embedded.is_plain;
  parent.has_new_fields = parent.has_new_fields || embedded.has_new_fields;
  parent.must_move = parent.must_move || embedded.must_move;
}

// The nth anonymous union of one goes with the nth of the other.
const Field* namesake_of(const Field& field, const Type& holder, const Type& other) {
  auto rank = std::count_if(holder.fields.data(), &field,
                            [&](const Field& earlier) { return earlier.name == field.name; });
  for (const Field& candidate : other.fields) {
    if (candidate.name == field.name && rank-- == 0) return &candidate;
  }
  return nullptr;
}

}  // namespace

bool may_index(const Type& enumeration, uint64_t length) {
  int64_t largest = 0;
  for (const auto& [name, value] : enumeration.enumerators) largest = std::max(largest, value);
  return length - largest <= 1;
}

std::optional<uint64_t> Match::new_index(uint64_t index) const {
  if (!new_indexes.empty()) return index < new_indexes.size() ? new_indexes[index] : std::nullopt;
  return index < patched().length() ? std::optional(index) : std::nullopt;
}

std::optional<Match::Place> Match::place_of(uint64_t offset, const Type* wanted) const {
  const Type& type = original();
  if (wanted != nullptr && offset == 0 && is_same_type(type, *wanted))
    return Place{this, 0, false, true};
  if (!is_compatible) return std::nullopt;
  const auto within = [&](const Match& part, uint64_t from, uint64_t to) {
    std::optional<Place> place = part.place_of(offset - from, wanted);
    if (place) place->patched_offset += to;
    return place;
  };
  if (type.kind == Kind::kArray && !type.is_storage()) {
    const uint64_t index = offset / type.element->size;
    const std::optional<uint64_t> moved = new_index(index);
    if (!moved) return std::nullopt;
    return within(*element, index * element->size(kOriginal), *moved * element->size(kPatched));
  }
  if (type.kind == Kind::kOptional && offset < type.element->size) return within(*element, 0, 0);
  if (type.kind != Kind::kStruct) {
    if (offset != 0 && (size(kOriginal) != size(kPatched) && !type.is_storage()))
      return std::nullopt;
    return Place{this, offset};
  }

  for (const Field& base : wanted != nullptr ? type.bases : std::vector<Field>()) {
    if (base.offset != offset || base.type != wanted) continue;
    for (const Field& other : patched().bases) {
      if (other.type->name == wanted->name) return Place{this, other.offset, false, true};
    }
  }
  for (const auto& [fields, match, is_renamed] : members) {
    if (offset - fields[kOriginal]->offset < match->size(kOriginal))
      return within(*match, fields[kOriginal]->offset, fields[kPatched]->offset);
  }
  if (!same_bytes && offset != 0) return std::nullopt;
  return Place{this, offset, !type.is_partial};
}

const Match& Matches::of(const Type& original, const Type& patched) {
  const Match& made = match(original, patched);
  // Afterwards, because an element that is not embedded may lead back to a type still being
  // matched.
  while (!lacking_element_.empty()) {
    Match& holder = *lacking_element_.back();
    lacking_element_.pop_back();
    holder.element = &match(*holder.original().element, *holder.patched().element);
  }
  return made;
}

const Match& Matches::match(const Type& original, const Type& patched) {
  const auto [known, is_new] = known_.try_emplace({&original, &patched});
  if (!is_new) return *known->second;
  Match& made = matches_.emplace_back(Match{.types = {&original, &patched}});
  known->second = &made;

  made.is_compatible = are_compatible(original, patched);
  made.must_move = original.size != patched.size || moved_.contains(original.name);
  made.same_bytes = !made.must_move && original.kind == patched.kind &&
                    original.bit_count == patched.bit_count &&
                    original.first_bit == patched.first_bit;
  made.is_plain = original.is_number() || original.is_storage() || original.kind == Kind::kStruct ||
                  original.kind == Kind::kArray;
  if (!made.is_compatible) return made;
  if (original.is_number()) {
    made.same_bytes = made.same_bytes && keeps_its_numbers(original, patched);
  } else if (original.kind == Kind::kVariant) {
    match_alternatives(made);
  } else if (original.kind == Kind::kArray || original.kind == Kind::kOptional) {
    made.element = &match(*original.element, *patched.element);
    take_in(made, *made.element);
    if (original.kind == Kind::kArray) match_indexes(made);
  } else if (original.element != nullptr && patched.element != nullptr) {
    lacking_element_.push_back(&made);
  } else {
    match_fields(made);
  }
  return made;
}

void Matches::match_fields(Match& parent) {
  const Type& original = parent.original();
  const Type& patched = parent.patched();
  size_t next_patched = 0;
  for (const Field& field : original.fields) {
    const Field* other = namesake_of(field, original, patched);
    const bool is_gone = other == nullptr;
    if (is_gone) {
      // A new name in its place, with its type, is taken for its new name.
      if (next_patched == patched.fields.size()) continue;
      other = &patched.fields[next_patched];
      if (namesake_of(*other, patched, original) != nullptr ||
          !match(*field.type, *other->type).same_bytes) {
        continue;
      }
    }
    next_patched = other - patched.fields.data() + 1;
    const Match& member = match(*field.type, *other->type);
    parent.members.push_back({{&field, other}, &member, is_gone});
    take_in(parent, member);
    if (field.offset != other->offset) parent.same_bytes = false;
  }
  if (parent.members.size() < patched.fields.size()) parent.has_new_fields = true;
  if (parent.has_new_fields || parent.members.size() < original.fields.size())
    parent.same_bytes = false;
  // Any member of a union may be the one in use, so its bytes alone can be compared.
  if (original.kind == Kind::kUnion) parent.is_plain = true;
}

void Matches::match_alternatives(Match& variant) {
  match_fields(variant);
  for (const auto& [fields, match, is_renamed] : variant.members) {
    if (fields[kOriginal] - variant.original().fields.data() !=
        fields[kPatched] - variant.patched().fields.data())
      variant.same_bytes = false;
  }
  // An alternative that is new has no values yet.
  variant.has_new_fields = std::ranges::any_of(
      variant.members, [](const Match::Member& member) { return member.match->has_new_fields; });
}

// An array that grows or shrinks just as an enum does is taken to be indexed by it.
void Matches::match_indexes(Match& array) const {
  const Both<uint64_t> lengths = for_both([&](Side side) { return array.types[side]->length(); });
  if (lengths[kOriginal] == lengths[kPatched]) return;
  for (const auto& [original, patched] : renumbered_) {
    if (!may_index(*original, lengths[kOriginal]) || !may_index(*patched, lengths[kPatched]))
      continue;
    for (uint64_t index = 0; index < lengths[kOriginal]; ++index) {
      const std::optional<int64_t> moved =
          renumber(*original, static_cast<int64_t>(index), *patched);
      const bool is_kept = moved && static_cast<uint64_t>(*moved) < lengths[kPatched];
      array.new_indexes.push_back(is_kept ? std::optional<uint64_t>(*moved) : std::nullopt);
    }
    return;
  }
}

}  // namespace tickrec::types
