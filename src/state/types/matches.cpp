#include "state/types/matches.hpp"

#include <algorithm>
#include <cctype>

#include "state/types/moved_variables.hpp"
#include "state/types/number.hpp"
#include "state/types/pools.hpp"
#include "state/types/typed_world.hpp"

namespace tickrec::types {
namespace {

bool is_sequence(const Type& type) { return type.is_container() && !type.is_table(); }

bool are_compatible(const Type& original, const Type& patched) {
  if (original.character_bytes != patched.character_bytes || unit_of(original) != unit_of(patched))
    return false;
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

bool is_retyped(const Type& original, const Type& patched) {
  return original.kind == Kind::kStruct && patched.kind == Kind::kStruct && &original != &patched &&
         (original.name != patched.name || is_trivial(original) != is_trivial(patched));
}

void take_in(Match& parent, const Match& embedded) {
  parent.same_bytes = parent.same_bytes && embedded.same_bytes;
  parent.is_plain = parent.is_plain && embedded.is_plain;
  parent.has_new_fields = parent.has_new_fields || embedded.has_new_fields;
  parent.must_move = parent.must_move || embedded.must_move;
}

bool is_anonymous_union(const Field& field) {
  return field.name.empty() && field.type->kind == Kind::kUnion;
}

bool has_member(const Type& record, const Field& member) {
  if (is_anonymous_union(member)) {
    return std::ranges::any_of(member.type->fields,
                               [&](const Field& inner) { return has_member(record, inner); });
  }
  return std::ranges::any_of(record.fields, [&](const Field& field) {
    return is_anonymous_union(field) ? has_member(*field.type, member) : field.name == member.name;
  });
}

// An anonymous union is known by its members. Null unless each of the two is the other's first.
const Field* same_union_as(const Field& field, const Type& holder, const Type& other) {
  const auto first_like = [](const Field& wanted, const Type& record) -> const Field* {
    const auto found = std::ranges::find_if(record.fields, [&](const Field& candidate) {
      return is_anonymous_union(candidate) && has_member(*candidate.type, wanted);
    });
    return found != record.fields.end() ? &*found : nullptr;
  };
  const Field* found = is_anonymous_union(field) ? first_like(field, other) : nullptr;
  return found != nullptr && first_like(*found, holder) == &field ? found : nullptr;
}

// Of other fields with one name, or none, the nth of one type goes with the nth of the other.
const Field* namesake_of(const Field& field, const Type& holder, const Type& other) {
  // A patch may hide a base's member, or stop hiding it.
  const auto is_it = [&](const Field& candidate, const Field& wanted) {
    return !wanted.name.empty() && candidate.declarer == wanted.declarer &&
           candidate.plain_name() == wanted.plain_name();
  };
  for (const Field& candidate : other.fields) {
    if (candidate.name != field.name && is_it(candidate, field)) return &candidate;
    if (candidate.name == field.name && candidate.declarer != field.declarer) {
      const auto is_theirs = [&](const Field& ours) { return is_it(ours, candidate); };
      if (std::ranges::any_of(holder.fields, is_theirs)) return nullptr;
    }
  }
  if (const Field* same = same_union_as(field, holder, other)) return same;
  auto rank = std::count_if(holder.fields.data(), &field, [&](const Field& earlier) {
    return earlier.name == field.name && same_union_as(earlier, holder, other) == nullptr;
  });
  for (const Field& candidate : other.fields) {
    if (candidate.name == field.name && same_union_as(candidate, other, holder) == nullptr &&
        rank-- == 0)
      return &candidate;
  }
  return nullptr;
}

// A map's pair is none, since its key is no place.
bool is_tuple(const Type& type) {
  if (type.name.starts_with("pair<")) return !has_word(type.name, "const");
  return !type.fields.empty() && std::ranges::all_of(type.fields, [](const Field& field) {
    return field.declarer.starts_with("_Head_base<");
  });
}

// In their declared order. Their names are "_0", "_1" and so on, or "first" and "second".
std::vector<const Field*> elements_of_tuple(const Type& tuple) {
  std::vector<const Field*> elements;
  for (const Field& field : tuple.fields) elements.push_back(&field);
  std::ranges::sort(elements, {},
                    [](const Field* field) { return std::pair(field->name.size(), field->name); });
  return elements;
}

using TupleElements = Both<std::vector<const Field*>>;

bool are_alike(const Field* one, const Field* other) {
  const Type &ours = *one->type, &theirs = *other->type;
  return ours.kind == theirs.kind && ours.name == theirs.name &&
         (!ours.is_number() || ours.size == theirs.size);
}

// Empty unless that pairs all of the shorter one, in only one way.
std::map<const Field*, const Field*> pair_by_type(const TupleElements& lists) {
  std::map<const Field*, const Field*> pairs;
  for (const Field* field : lists[kOriginal]) {
    TupleElements alike = lists;
    for (auto& list : alike) std::erase_if(list, [&](auto one) { return !are_alike(field, one); });
    if (alike[kPatched].empty()) continue;
    if (alike[kPatched].size() != alike[kOriginal].size()) return {};
    for (size_t i = 0; i < alike[kOriginal].size(); ++i)
      pairs[alike[kOriginal][i]] = alike[kPatched][i];
  }
  if (pairs.size() < std::min(lists[kOriginal].size(), lists[kPatched].size())) return {};
  return pairs;
}

// A tuple's elements have no names but their places, which mean nothing once one is inserted or
// they are reordered. They then go by their types, unless their places fit as well.
struct TuplePairing {
  std::map<const Field*, const Field*> by_type;  // If it is empty, they go by place.
  bool is_in_doubt = false;
};

TuplePairing pair_tuples(const Type& original, const Type& patched) {
  if (!is_tuple(original) || !is_tuple(patched)) return {};
  const TupleElements lists{elements_of_tuple(original), elements_of_tuple(patched)};
  bool are_kept = true, are_widened = true, are_resized = true;
  for (size_t i = 0; i < std::min(lists[kOriginal].size(), lists[kPatched].size()); ++i) {
    if (are_alike(lists[kOriginal][i], lists[kPatched][i])) continue;
    const Type &ours = *lists[kOriginal][i]->type, &theirs = *lists[kPatched][i]->type;
    are_kept = false;
    are_resized = are_resized && ours.is_number() && ours.kind == theirs.kind;
    are_widened = are_widened && are_resized && ours.size < theirs.size;
  }
  if (are_kept) return {};
  auto by_type = pair_by_type(lists);
  if (by_type.empty())
    return {.is_in_doubt = !are_widened && lists[kOriginal].size() != lists[kPatched].size()};
  std::vector<std::ptrdiff_t> places;
  for (const Field* field : lists[kOriginal]) {
    if (by_type.contains(field))
      places.push_back(std::ranges::find(lists[kPatched], by_type[field]) -
                       lists[kPatched].begin());
  }
  if (are_resized) return {.is_in_doubt = !are_widened || std::ranges::is_sorted(places)};
  return {std::move(by_type)};
}

}  // namespace

bool has_word(std::string_view text, std::string_view word) {
  const auto is_in_word = [&](size_t at) {
    return at < text.size() &&
           (std::isalnum(static_cast<uint8_t>(text[at])) != 0 || text[at] == '_');
  };
  for (size_t at = text.find(word); at != std::string_view::npos; at = text.find(word, at + 1)) {
    if (!is_in_word(at - 1) && !is_in_word(at + word.size())) return true;
  }
  return false;
}

bool may_index(const Type& enumeration, uint64_t length) {
  int64_t largest = 0;
  for (const auto& [name, value] : enumeration.enumerators) largest = std::max(largest, value);
  return length - largest <= 1;
}

bool Match::is_rebuilt_in_place() const {
  return !same_bytes && !must_move &&
         patched().alignment <= std::max(original().alignment, alignof(std::max_align_t));
}

bool Match::keeps_first_word() const {
  constexpr uint64_t kWordBytes = 8;
  if (same_bytes) return true;
  if (original().kind != Kind::kStruct || patched().kind != Kind::kStruct) return false;
  const uint64_t word = std::min(kWordBytes, size(kOriginal));
  for (const Side side : kSides) {
    for (const Field& field : types[side]->fields) {
      if (field.offset < word && is_new(field, side)) return false;
    }
  }
  return std::ranges::all_of(members, [&](const Member& member) {
    const auto& [before, after] = member.fields;
    if (std::min(before->offset, after->offset) >= word) return true;
    return before->offset == after->offset &&
           (member.match->same_bytes ||
            (member.match->size(kOriginal) >= kWordBytes && member.match->keeps_first_word()));
  });
}

bool Match::is_new(const Field& field, Side side) const {
  return std::ranges::none_of(members,
                              [&](const Member& member) { return member.fields[side] == &field; });
}

std::optional<uint64_t> Match::new_index(uint64_t index) const {
  if (!new_indexes.empty()) return index < new_indexes.size() ? new_indexes[index] : std::nullopt;
  return index < patched().length() ? std::optional(index) : std::nullopt;
}

bool Match::has_part_at(Both<uint64_t> offsets) const {
  if (offsets == Both<uint64_t>{0, 0}) return true;
  const auto is_in = [&](const Match& part, uint64_t from, uint64_t to) {
    return offsets[kOriginal] - from < part.size(kOriginal) &&
           part.has_part_at({offsets[kOriginal] - from, offsets[kPatched] - to});
  };
  if (!is_compatible || original().is_storage()) return false;
  if (original().kind == Kind::kArray) {
    const uint64_t index = offsets[kOriginal] / element->size(kOriginal);
    const std::optional<uint64_t> moved = new_index(index);
    return moved &&
           is_in(*element, index * element->size(kOriginal), *moved * element->size(kPatched));
  }
  return std::ranges::any_of(members, [&](const Member& member) {
    return is_in(*member.match, member.fields[kOriginal]->offset, member.fields[kPatched]->offset);
  });
}

bool is_one_or_array_of(const Type& type, const Type& wanted) {
  return is_same_type(type, wanted) ||
         (type.kind == Kind::kArray && is_same_type(*type.element, wanted));
}

Match::Place::Holds Match::Place::holds(const Type* wanted) const {
  const Type& type = match->original();
  if (is_wanted) return Holds::kYes;
  if (!type.is_storage() && type.kind != Kind::kVariant) return Holds::kNo;
  if (wanted == nullptr || wanted->is_byte()) return Holds::kYes;
  const auto is_it = [&](const Field& field) { return is_one_or_array_of(*field.type, *wanted); };
  const auto is_scalar = [](const Field& field) {
    return field.type->is_number() || field.type->is_pointer();
  };
  if (std::ranges::any_of(type.fields, is_it)) return Holds::kYes;
  return !type.fields.empty() && std::ranges::all_of(type.fields, is_scalar) ? Holds::kNo
                                                                             : Holds::kPerhaps;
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

bool Match::is_declared_in_patch(uint64_t offset, const Type* wanted) const {
  const Type& type = original();
  if (same_bytes) {
    const std::optional<Place> place = place_of(offset, wanted);
    return !place || place->is_wanted || !place->match->original().is_storage();
  }
  if (wanted != nullptr && offset == 0 && is_same_type(type, *wanted)) return true;
  if (!is_compatible || type.is_storage() || type.is_pool) return false;
  if (type.kind == Kind::kArray)
    return element->is_declared_in_patch(offset % element->size(kPatched), wanted);
  if (type.kind == Kind::kOptional && offset < element->size(kPatched))
    return element->is_declared_in_patch(offset, wanted);
  if (type.kind != Kind::kStruct) return type.is_number();
  const auto is_wanted_base = [&](const Field& base) {
    return wanted != nullptr && base.offset == offset && base.type->name == wanted->name;
  };
  return std::ranges::any_of(patched().bases, is_wanted_base) ||
         std::ranges::any_of(members, [&](const Member& member) {
           const uint64_t within = offset - member.fields[kPatched]->offset;
           return within < member.match->size(kPatched) &&
                  member.match->is_declared_in_patch(within, wanted);
         });
}

std::optional<Match::End> Match::end_of_array_at(uint64_t offset, const Type& wanted) const {
  if (!is_compatible || offset == 0 || offset > size(kOriginal)) return std::nullopt;
  const auto within = [&](const Match& part, uint64_t from, uint64_t to) {
    const std::optional<End> end = part.end_of_array_at(offset - from, wanted);
    return end ? std::optional(End{to + end->of_array, to + end->after_as_many}) : std::nullopt;
  };
  const Type& type = original();
  if (type.kind == Kind::kArray || type.kind == Kind::kText) {
    if (offset == type.size && is_same_type(*type.element, wanted))
      return End{size(kPatched), type.length() * patched().element->size};
    if (type.is_storage()) return std::nullopt;
    const uint64_t index = (offset - 1) / type.element->size;
    const std::optional<uint64_t> moved = new_index(index);
    if (!moved) return std::nullopt;
    return within(*element, index * element->size(kOriginal), *moved * element->size(kPatched));
  }
  if (type.kind != Kind::kStruct) return std::nullopt;
  for (const auto& [fields, match, is_renamed] : members) {
    if (const auto end = within(*match, fields[kOriginal]->offset, fields[kPatched]->offset))
      return end;
  }
  return std::nullopt;
}

const Match& Matches::of(const Type& original, const Type& patched) {
  const Match& made = match(original, patched);
  // Afterwards, because an element that is not embedded may lead back to a type still being
  // matched.
  while (!lacking_element_.empty()) {
    Match& holder = *lacking_element_.back();
    lacking_element_.pop_back();
    holder.element = &match(*holder.original().element, *holder.patched().element);
    holder.has_retyped_element = is_retyped(holder.element->original(), holder.element->patched());
  }
  return made;
}

const Match& Matches::match(const Type& original, const Type& patched) {
  const Both<const Type*> types{&original, &patched};
  if (const auto known = known_.find(types); known != known_.end()) return *known->second;
  if (const Match* pool = match_pool(types, original.name)) return *(known_[types] = pool);
  Match& made = matches_.emplace_back(Match{.types = types});
  known_[types] = &made;

  made.is_compatible = are_compatible(original, patched);
  made.must_move = original.size != patched.size;
  made.same_bytes =
      !made.must_move && original.kind == patched.kind && original.bit_count == patched.bit_count &&
      original.first_bit == patched.first_bit && original.flag_values == patched.flag_values;
  made.is_plain = original.is_number() || original.is_storage() || original.kind == Kind::kStruct ||
                  original.kind == Kind::kArray;
  made.same_bytes = made.same_bytes && made.is_compatible;
  if (!made.is_compatible) return made;
  if (original.is_number()) {
    made.same_bytes = made.same_bytes && keeps_its_numbers(original, patched);
  } else if (original.kind == Kind::kVariant) {
    match_alternatives(made);
  } else if (original.kind == Kind::kArray || original.kind == Kind::kOptional) {
    made.element = &match(*original.element, *patched.element);
    take_in(made, *made.element);
    if (original.kind == Kind::kArray) match_indexes(made);
    if (original.is_pool) made.is_plain = false;
  } else if (original.element != nullptr && patched.element != nullptr) {
    lacking_element_.push_back(&made);
    if (original.ordering_state.type != nullptr && patched.ordering_state.type != nullptr) {
      made.ordering = &match(*original.ordering_state.type, *patched.ordering_state.type);
      made.same_bytes = made.same_bytes && made.ordering->same_bytes;
    }
  } else {
    match_fields(made);
  }
  return made;
}

// The sizes show the struct if they change in step with it for several slots. For one slot, or a
// struct that keeps its size, it must be a member of the union or be named in the `holder`'s name.
const Match* Matches::match_pool(Both<const Type*> storage, std::string_view holder) {
  if (storage[kOriginal]->kind != storage[kPatched]->kind) return nullptr;
  const std::string_view arguments = holder.substr(std::min(holder.find('<'), holder.size()));
  std::vector<Both<const Type*>> fitting;
  for (const Both<const Type*>& value : reshaped_) {
    const uint64_t count = storage[kOriginal]->size / std::max<uint64_t>(value[kOriginal]->size, 1);
    if (count == 0 || !std::ranges::all_of(kSides, [&](Side side) {
          return storage[side]->size == count * value[side]->size &&
                 is_raw_memory_for(*storage[side], value[side]);
        }))
      continue;
    // What only wraps such memory, or has it as its one member, is not what it holds.
    if (std::ranges::any_of(value[kOriginal]->fields, [&](const Field& field) {
          return field.type->size == value[kOriginal]->size &&
                 is_raw_memory_for(*field.type, nullptr);
        }))
      continue;
    const bool is_named =
        has_word(arguments, value[kOriginal]->name) ||
        std::ranges::count(storage[kOriginal]->fields, value[kOriginal], &Field::type) > 0;
    if (is_named || (count > 1 && value[kOriginal]->size != value[kPatched]->size))
      fitting.push_back(value);
  }
  if (fitting.size() != 1) return nullptr;
  const auto pools = for_both([&](Side side) {
    return &pools_.emplace_back(Type{.kind = Kind::kArray,
                                     .size = storage[side]->size,
                                     .alignment = fitting.front()[side]->alignment,
                                     .name = storage[side]->name,
                                     .element = fitting.front()[side],
                                     .is_pool = true});
  });
  return &match(*pools[kOriginal], *pools[kPatched]);
}

void Matches::match_fields(Match& parent) {
  const Type& original = parent.original();
  const Type& patched = parent.patched();
  const TuplePairing tuples = pair_tuples(original, patched);
  const bool is_by_place = tuples.by_type.empty();
  parent.is_paired_in_doubt = tuples.is_in_doubt;
  size_t next_patched = 0;
  for (const Field& field : original.fields) {
    if (!is_by_place && !tuples.by_type.contains(&field)) continue;
    const Field* other =
        is_by_place ? namesake_of(field, original, patched) : tuples.by_type.at(&field);
    const bool is_gone = other == nullptr;
    if (is_gone) {
      // A new name in its place, with its type, is taken for its new name.
      // A Rename puts one in brackets that has none.
      if (next_patched == patched.fields.size() || field.name.starts_with('(')) continue;
      other = &patched.fields[next_patched];
      if (namesake_of(*other, patched, original) != nullptr || other->name.starts_with('(') ||
          !match(*field.type, *other->type).same_bytes) {
        continue;
      }
    }
    next_patched = other - patched.fields.data() + 1;
    const Match* pool = match_pool({field.type, other->type}, original.name);
    const Match& member = pool != nullptr ? *pool : match(*field.type, *other->type);
    parent.members.push_back({{&field, other}, &member, is_gone});
    take_in(parent, member);
    if (field.offset != other->offset) parent.same_bytes = false;
  }
  if (parent.members.size() < patched.fields.size()) parent.has_new_fields = true;
  if (parent.has_new_fields || parent.members.size() < original.fields.size())
    parent.same_bytes = false;
  parent.same_bytes = parent.same_bytes && keeps_virtual_bases(original, patched);
  if (original.kind == Kind::kStruct && !parent.same_bytes) match_moved_fields(parent);
  // Any member of a union may be the one in use, so its bytes alone can be compared.
  if (original.kind == Kind::kUnion) parent.is_plain = true;
}

// Two that an inner struct's own Match can pair are left to that.
void Matches::match_moved_fields(Match& parent) {
  const auto lone = for_both([&](Side side) { return lone_variables(parent, side); });
  for (const auto& [ours, theirs] : pair_by_name(lone)) {
    if (outermost_name(*ours) == outermost_name(*theirs)) continue;
    const Match& member = match(*ours->type, *theirs->type);
    if (!member.is_compatible) continue;
    parent.moved_members.push_back(
        {{&moved_fields_.emplace_back(*ours), &moved_fields_.emplace_back(*theirs)}, &member});
  }
}

// They are no fields, and lie after those in their order.
bool Matches::keeps_virtual_bases(const Type& original, const Type& patched) {
  return std::ranges::equal(
      original.virtual_bases, patched.virtual_bases,
      [&](const VirtualBase& ours, const VirtualBase& theirs) {
        const auto is_ours = [&](const VirtualBase& base) {
          return base.type->name == ours.type->name;
        };
        return (is_ours(theirs) || std::ranges::none_of(patched.virtual_bases, is_ours)) &&
               match(*ours.type, *theirs.type).same_bytes;
      });
}

void Matches::match_alternatives(Match& variant) {
  match_fields(variant);
  for (const auto& [fields, match, is_renamed] : variant.members) {
    if (fields[kOriginal] - variant.original().fields.data() !=
        fields[kPatched] - variant.patched().fields.data())
      variant.same_bytes = false;
  }
  // Namesakes go by their order, which says nothing once one is added or removed.
  for (const Match::Member& member : variant.members) {
    const auto counts = for_both([&](Side side) {
      return std::ranges::count(variant.types[side]->fields, member.fields[side]->name,
                                &Field::name);
    });
    if (counts[kOriginal] != counts[kPatched]) variant.is_compatible = variant.same_bytes = false;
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
