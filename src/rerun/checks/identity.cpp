#include "rerun/checks/identity.hpp"

#include <algorithm>

#include "state/types/fingerprint.hpp"
#include "state/types/typed_world.hpp"

namespace tickrec::rerun {
namespace {

using types::Value;

bool has_base(const Value& derived, const Value& base) {
  return std::ranges::any_of(derived.type().bases, [&](const types::Field& one) {
    return derived.address() + one.offset == base.address() && one.type->name == base.type().name;
  });
}

// Each source file may have its own copy of a type.
bool have_one_shape(const types::Type* one, const types::Type* other) {
  if (one == other || one == nullptr || other == nullptr) return one == other;
  if (!types::is_same_type(*one, *other) || one->bit_count != other->bit_count ||
      one->first_bit != other->first_bit)
    return false;
  if (one->is_pointer() && one->element != nullptr && other->element != nullptr)
    return types::is_same_type(*one->element, *other->element);
  if (one->is_pointer()) return one->element == other->element;
  if (one->kind == types::Kind::kArray) return have_one_shape(one->element, other->element);
  return !one->name.empty() ||
         std::ranges::equal(one->fields, other->fields, [](const auto& ours, const auto& theirs) {
           return ours.name == theirs.name && ours.offset == theirs.offset &&
                  have_one_shape(ours.type, theirs.type);
         });
}

}  // namespace

Value object_of(const Value& value) {
  if (value.form() != Value::Form::kPointer) return value;
  const Value first = value.first_target();
  return first.form() == Value::Form::kList ? value.target() : first;
}

uint64_t identity_of(const Value& object) {
  const types::Type* type = &object.type();
  for (const types::Field& base : object.type().bases) {
    if (base.offset == 0 && !base.type->fields.empty() &&
        base.type->bases.size() < type->bases.size())
      type = base.type;
  }
  const std::hash<std::string_view> hash;
  uint64_t identity = types::mix(object.address(), static_cast<uint64_t>(type->kind));
  identity = types::mix(types::mix(identity, type->size), hash(type->name));
  if (!type->fields.empty()) return types::mix(identity, hash(type->fields.front().name));
  return types::mix(identity, type->element != nullptr ? type->element->size : 0);
}

bool are_read_alike(const Value& one, const Value& other) {
  return have_one_shape(&one.type(), &other.type()) || has_base(one, other) || has_base(other, one);
}

bool are_one_object(const Value& one, const Value& other) {
  return (one.address() == other.address() &&
          (one.type().size == other.type().size || identity_of(one) == identity_of(other))) ||
         has_base(one, other) || has_base(other, one);
}

}  // namespace tickrec::rerun
