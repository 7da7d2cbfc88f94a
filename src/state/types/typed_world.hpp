#pragma once

#include <map>
#include <unordered_map>

#include "state/types/heap_blocks.hpp"

namespace tickrec::types {

// Values of one type that lie side by side.
struct Run {
  const Type* type = nullptr;
  uint64_t address = 0;
  uint64_t count = 1;

  uint64_t end() const { return address + count * type->size; }
};

// What only a world's bytes can say of its types. The world may change between calls.
class TypedWorld : public WorldView {
 public:
  explicit TypedWorld(const WorldView& world) : TypedWorld(world, world.program().types()) {}
  TypedWorld(const WorldView& world, const Catalogue& types)
      : WorldView(world), types_(types), blocks_(world) {}

  const Catalogue& types() const { return types_; }
  HeapBlocks& blocks() { return blocks_; }

  // Of the state that the game's callbacks get. Null if there is none, or its type is unknown.
  const Type* root_type();
  // The whole object, if a pointer to a vtable is at `address`.
  std::optional<Run> object_at(uint64_t address);
  // What a std::function holds. Nothing if it is empty, or its callable's type is unknown.
  std::optional<Run> callable_in(uint64_t function);
  // What a shared_ptr keeps alive, if that is more than it points to: an object of a subclass, or
  // one of which it shows a member.
  std::optional<Run> shared_object(const Type& pointer, uint64_t address);
  // A shared_ptr's deleter, if that has members.
  std::optional<Run> deleter_of(uint64_t shared_pointer);
  // The classes that start with this base, have no vtable to show it, and could be all of the block
  // that starts there.
  std::vector<const Type*> possible_subclasses(const Type& base, uint64_t address);
  // A field of a subclass, or of another struct that has all of a header's fields in their places,
  // which lies in that one's padding.
  struct Tenant {
    const Type* holder;
    const Field* field;
  };
  const std::vector<Tenant>& tenants_of(const Type& header);
  // What a block holds, given a pointer to a `type` at `address` in it: that value alone, an array
  // of them, or the one struct that has such a member there and fills the block. Nothing if none of
  // those would account for the block, or several would.
  std::optional<Run> contents_of(const Block& block, const Type& type, uint64_t address);
  // The array that a pointer starts, if its length is kept: before it by `new T[n]` of a type that
  // has a destructor, or after it by make_shared.
  std::optional<Run> counted_array(const Type& pointer, uint64_t address);
  // The first of those two.
  std::optional<Run> array_after_count(const Type& element, uint64_t first);
  // Whether a struct that has such a member there would fill its block.
  bool may_be_a_member(const Type& type, uint64_t address);
  // Those of a value, however deep, each once. None if it has not been constructed.
  std::vector<Run> virtual_bases_of(const Type& type, uint64_t address) const;
  // Whether a block of such values has more than one, as far as its size or its bytes show.
  bool holds_several(const Block& block, const Type& type) const;

 private:
  struct Vtable {
    const Type* type;
    uint64_t offset;  // Of this pointer to it, within the whole object.
  };

  // What the vtable of a shared_ptr's counts says.
  struct Counts {
    const Type* object = nullptr;
    bool has_object_within = false;
    const Type* deleter = nullptr;
  };

  Counts counts_at(uint64_t address);
  // The catalogue's records that have such a field or base, however deep, in its order.
  const std::vector<const Type*>& records_around(const Type& member);
  const std::vector<const Type*>& holders_of(const Type& member, uint64_t offset);

  const Catalogue& types_;
  HeapBlocks blocks_;
  std::unordered_map<uint64_t, Vtable> vtables_;
  std::unordered_map<uint64_t, Counts> counts_;
  std::unordered_map<const Type*, std::vector<const Type*>> subclasses_;
  std::optional<std::unordered_map<const Type*, std::vector<const Type*>>> records_around_;
  std::unordered_map<const Type*, std::vector<Tenant>> tenants_;
  std::unordered_map<uint64_t, const Type*> callables_;
  std::map<std::pair<const Type*, uint64_t>, std::vector<const Type*>> holders_;
};

// Whether these are one type. Each source file has its own copy of a number's or a pointer's.
bool is_same_type(const Type& one, const Type& other);
// Where a struct's last field ends. A subclass may use the padding after it.
uint64_t end_of_fields(const Type& type);
// The array of no fixed length that ends a struct, if one does.
const Field* flexible_array_of(const Type& type);
// The array of one element that ends a struct, as such an array was written before C99.
const Field* last_array_of_one(const Type& type);
// A flexible array, or the `char data[1]` that can hardly be anything else.
const Field* open_end_of(const Type& type);

}  // namespace tickrec::types
