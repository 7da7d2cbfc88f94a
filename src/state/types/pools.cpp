#include "state/types/pools.hpp"

#include <algorithm>

namespace tickrec::types {
namespace {

constexpr uint64_t kLinkBytes = 8;

const Type* part_at_start(const Type& type) {
  if (type.kind == Kind::kArray) return part_at_start(*type.element);
  if (type.kind != Kind::kStruct) return &type;
  const auto first = std::ranges::find(type.fields, 0, &Field::offset);
  return first != type.fields.end() ? part_at_start(*first->type) : nullptr;
}

Slot state_of_object(const WorldView& world, const Type& type, uint64_t vtable_pointer) {
  const elf::Symbol* vtable = world.program().file().symbol_at(vtable_pointer - 1);
  if (vtable == nullptr || !is_vtable(*vtable)) return Slot::kFree;
  const Type* held = world.program().types().class_of(*vtable);
  if (held == nullptr) return Slot::kOther;
  if (held->name == type.name) return Slot::kValue;
  const auto is_it = [&](const Field& base) { return base.type->name == held->name; };
  return std::ranges::any_of(type.bases, is_it) ? Slot::kFree : Slot::kOther;
}

}  // namespace

bool is_raw_memory_for(const Type& storage, const Type* value) {
  if (storage.kind == Kind::kArray && !storage.is_storage())
    return is_raw_memory_for(*storage.element, nullptr);
  if (storage.kind != Kind::kUnion) return storage.is_storage() && storage.kind != Kind::kOpaque;
  return std::ranges::all_of(storage.fields, [&](const Field& member) {
    const Type& type = *member.type;
    const bool is_link = type.kind == Kind::kPointer || type.is_number();
    const bool only_aligns = type.kind == Kind::kStruct && type.fields.empty();
    return &type == value || is_link || only_aligns || is_raw_memory_for(type, nullptr);
  });
}

bool is_blank(const Type& type, const char* bytes) {
  if (type.kind != Kind::kStruct) return is_zeroes({bytes, type.size});
  return std::ranges::all_of(type.fields, [&](const Field& field) {
    return (field.type->kind == Kind::kPointer && field.type->element == &type) ||
           is_blank(*field.type, bytes + field.offset);
  });
}

Slot state_of_slot(const WorldView& world, const Type& pool, uint64_t first, uint64_t address) {
  return state_of_slot(world, pool, first, address, world.read(address));
}

Slot state_of_slot(const WorldView& world, const Type& pool, uint64_t first, uint64_t address,
                   uint64_t word) {
  const Type& type = *pool.element;
  if (type.size < kLinkBytes) return Slot::kValue;
  if (type.is_polymorphic) return state_of_object(world, type, word);
  const Type* start = part_at_start(type);
  if (start != nullptr && start->kind == Kind::kPointer) return Slot::kValue;
  // A number is never an address by chance. A short string points into its own slot.
  const bool is_link =
      start == nullptr || start->is_number()
          ? world.has(word)
          : word - first < pool.size && (word - first) % type.size == 0 && word != address;
  return is_link ? Slot::kFree : Slot::kValue;
}

}  // namespace tickrec::types
