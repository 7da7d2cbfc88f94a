// An engine's own pool: raw memory in which it constructs values of one type, and whose free slots
// it may link through their first words.
#pragma once

#include "state/types/world_view.hpp"

namespace tickrec::types {

// Whether it is declared as bytes, however nested, or as a union of bytes, links and `value`.
bool is_raw_memory_for(const Type& storage, const Type* value);

// Whether a value looks as if it has never been used: it has only zeros, and perhaps a link to
// another of its type.
bool is_blank(const Type& type, const char* bytes);

enum class Slot : uint8_t {
  kValue,  // Or what is left of one, if nothing shows that it has gone.
  kFree,   // It has a link to another slot, or the vtable that a destructor leaves, or none.
  kOther,  // An object of an unrelated class.
};
// Of the slot at `address`, in the `pool` that starts at `first`.
Slot state_of_slot(const WorldView& world, const Type& pool, uint64_t first, uint64_t address);
// The same, if it started with `word`.
Slot state_of_slot(const WorldView& world, const Type& pool, uint64_t first, uint64_t address,
                   uint64_t word);

}  // namespace tickrec::types
