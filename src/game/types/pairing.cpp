#include "game/types/pairing.hpp"

#include <algorithm>
#include <array>

#include "base/error.hpp"

namespace tickrec::types {
namespace {

bool is_integer(const Type& type) { return type.is_number() && type.kind != TICKREC_TYPE_FLOAT; }

bool are_compatible(const Type& original, const Type& patched) {
  if (is_integer(original) && is_integer(patched)) return true;
  if (original.kind != patched.kind) return false;
  const bool can_resize = original.kind == TICKREC_TYPE_FLOAT ||
                          original.kind == TICKREC_TYPE_TEXT ||
                          original.kind == TICKREC_TYPE_STRUCT || original.embeds_elements();
  return can_resize || original.size == patched.size;
}

void take_in(Match& parent, const Match& embedded) {
  parent.same_bytes = parent.same_bytes && embedded.same_bytes;
  parent.owns_memory = parent.owns_memory || embedded.owns_memory;
  parent.has_pointers = parent.has_pointers || embedded.has_pointers;
}

std::string element_path(const Match& container) {
  const Type& type = *container.original;
  return container.path + (type.is_nullable() || type.kind == TICKREC_TYPE_POINTER ? "" : "[]");
}

}  // namespace

Pairing::Pairing(const Program& original, const Program& patched, TypeNames moved)
    : moved_(std::move(moved)) {
  match(original.root(), patched.root(), "");
  // Afterwards, because an element that is not embedded may lead back to a type still being
  // matched.
  for (size_t i = 0; i < lacking_element_.size(); ++i) {
    Match& holder = *lacking_element_[i];
    holder.element =
        match(*holder.original->element, *holder.patched->element, element_path(holder));
  }
}

TypeNames Pairing::changed_structs() const {
  TypeNames names;
  for (const Match& match : matches_) {
    const Type& type = *match.original;
    if (type.kind == TICKREC_TYPE_STRUCT && !match.same_bytes && !type.name.empty())
      names.insert(type.name);
  }
  return names;
}

const Match* Pairing::match(const Type& original, const Type& patched, const std::string& path) {
  // Reports name each use of an opaque or incompatible type, so those matches are not shared.
  const bool is_compatible = are_compatible(original, patched);
  const bool is_shared = is_compatible && original.kind != TICKREC_TYPE_OPAQUE;
  if (const auto found = known_.find({&original, &patched}); found != known_.end()) {
    return found->second;
  }
  Match& made =
      matches_.emplace_back(Match{.original = &original, .patched = &patched, .path = path});
  if (is_shared) known_[{&original, &patched}] = &made;

  made.is_compatible = is_compatible;
  made.same_bytes = is_compatible && original.kind == patched.kind &&
                    original.size == patched.size && !moved_.contains(original.name) &&
                    std::ranges::includes(patched.enumerators, original.enumerators);
  if (!is_compatible || original.is_number()) return &made;

  made.owns_memory = original.owns_elements();
  made.has_pointers = original.kind == TICKREC_TYPE_POINTER;
  if (original.embeds_elements()) {
    made.element = match(*original.element, *patched.element, element_path(made));
    take_in(made, *made.element);
  } else if (original.element != nullptr && patched.element != nullptr) {
    lacking_element_.push_back(&made);
  }
  match_fields(made);
  return &made;
}

void Pairing::match_fields(Match& parent) {
  for (const Field& original : parent.original->fields) {
    const Field* patched = parent.patched->field(original.name);
    if (patched == nullptr) continue;
    const Match* field =
        match(*original.type, *patched->type, field_path(parent.path, original.name));
    parent.members.push_back({&original, patched, field});
    take_in(parent, *field);
    if (original.offset != patched->offset) parent.same_bytes = false;
  }
  const size_t common = parent.members.size();
  if (common != parent.original->fields.size() || common != parent.patched->fields.size()) {
    parent.same_bytes = false;
  }
}

std::string field_path(const std::string& parent, std::string_view field) {
  return fmt::format("{}{}{}", parent, parent.empty() ? "" : ".", field);
}

std::string describe(const Type& type) {
  constexpr std::array kKinds{"undescribed type",
                              "bool",
                              "integer",
                              "unsigned integer",
                              "float",
                              "enum",
                              "char array",
                              "pointer",
                              "struct",
                              "array",
                              "unique_ptr",
                              "span",
                              "string",
                              "vector",
                              "optional",
                              "deque",
                              "map or set",
                              "hash table"};
  return fmt::format("{} of {} bytes", kKinds.at(type.kind), type.size);
}

}  // namespace tickrec::types
