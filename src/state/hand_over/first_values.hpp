#pragma once

#include <map>
#include <optional>
#include <string>

#include "state/types/matches.hpp"
#include "state/types/world_view.hpp"

namespace tickrec::types {

// What a patch gives one of its new fields when it makes a value. Debug information does not have
// that, so it is learnt by watching the patch play: see new_field_defaults.hpp.
struct FirstValue {
  Bytes bytes;                    // As portable_copy() gives them.
  bool has_unused_zeros = false;  // Values that are all zeros are spare, and stay so.
};
using FirstValues = std::map<std::string, FirstValue>;  // By key_of_field().

// Such as "Enemy::armour". A lambda is known by all that it captures.
std::string key_of_field(const Type& holder, const Field& field);

// A value's bytes without its padding, in a form that is the same wherever it lies. Nothing if it
// owns or points to anything on the heap.
std::optional<Bytes> portable_copy(const WorldView& world, const Type& type, uint64_t address);
// Makes that value again, in this process's world.
void place_copy(BytesView copy, const Type& type, uint64_t address);

}  // namespace tickrec::types
