#include "state/types/descriptions.hpp"

#include <algorithm>
#include <set>

namespace tickrec::types {
namespace {

class Describer {
 public:
  // Returns the one of the two to use. Every Type belongs to the catalogue that is being made, so
  // none is shared yet.
  const Type* join(const Type* type, const Type* description) {
    auto& joined = const_cast<Type&>(*type);
    const bool is_owner = type->kind == Kind::kPointer && description->kind == Kind::kOwner;
    if (description->kind != Kind::kOpaque && !is_owner &&
        (type->kind != description->kind || type->size != description->size))
      return says_more(*description, *type) ? description : type;
    if (description->construct != 0) joined.construct = description->construct;
    if (type->is_number() || !joined_.emplace(type, description).second) return type;
    if (description->kind == Kind::kStruct) join_fields(joined, *description);
    if (description->element == nullptr) return type;
    if (type->element == nullptr) return description;
    join(type->element, description->element);
    return type;
  }

 private:
  static bool says_more(const Type& description, const Type& type) {
    return description.is_container() || description.kind == Kind::kText ||
           description.kind == Kind::kEnum || type.is_storage() || type.size != description.size;
  }

  void join_fields(Type& type, const Type& description) {
    for (const Field& described : description.fields) {
      const auto overlaps = [&](const Field& field) {
        return field.offset < described.offset + described.type->size &&
               described.offset < field.offset + field.type->size;
      };
      const auto member = std::ranges::find_if(type.fields, overlaps);
      if (member == type.fields.end()) continue;
      const size_t index = member - type.fields.begin();
      if (member->offset == described.offset && member->type->size == described.type->size) {
        type.fields[index] = {described.name, described.offset, join(member->type, described.type)};
        continue;
      }
      // A pointer and a count that are described as one span, say.
      const Type* pointer = member->type;
      if (described.type->kind == Kind::kSpan && pointer->is_pointer() &&
          pointer->element != nullptr && pointer->element->size == described.type->element->size) {
        const_cast<Type*>(described.type)->element =
            join(pointer->element, described.type->element);
      }
      const bool is_within =
          member->offset <= described.offset &&
          member->offset + member->type->size >= described.offset + described.type->size;
      if (!is_within) std::erase_if(type.fields, overlaps);
      type.fields.insert(type.fields.begin() + static_cast<int64_t>(index), described);
    }
  }

  std::set<std::pair<const Type*, const Type*>> joined_;
};

}  // namespace

bool can_describe(const Type& description, const Type& type) {
  return type.kind == Kind::kStruct && type.size == description.size &&
         std::ranges::all_of(description.fields, [&](const Field& field) {
           return std::ranges::count(type.fields, field.offset, &Field::offset) > 0;
         });
}

const Type& add_description(const Type& type, const Type& description) {
  return *Describer().join(&type, &description);
}

}  // namespace tickrec::types
