#pragma once

#include <map>
#include <optional>
#include <string>

#include "game/loader/game.hpp"
#include "state/types/census.hpp"

namespace tickrec::types {

// What a patch gives one of its new fields when it makes a value. Debug information does not have
// that, so it is learnt by watching the patch play: see new_field_defaults.hpp.
struct FirstValue {
  Bytes bytes;                    // As portable_copy() gives them.
  bool has_unused_zeros = false;  // Values that are all zeros are spare, and stay so.

  bool operator==(const FirstValue&) const = default;
};
using FirstValues = std::map<std::string, FirstValue>;  // By key_of_field().

// Such as "Enemy::armour". A lambda is known by all that it captures.
std::string key_of_field(const Type& holder, const Field& field);

// That of its field, or if it is in none, as an element of a vector is, one for its type.
std::string key_of_array(const std::string& field, const Type& array);
// Of an array's element. Its entry holds for the later elements too, up to the next entry.
std::string key_of_element(const std::string& array, uint64_t index);
// Null if nothing is known of it.
const FirstValue* first_value_of_element(const FirstValues& values, const std::string& array,
                                         uint64_t index);
// Of a region that a plain pointer leads to. Its entry's bytes are the decimal number of elements
// that the patch gives such a block. `later` is the side that has the patch's names.
std::string key_of_block(const Region& region, Side later);
// Zero if that is not known.
uint64_t length_of_block(const FirstValues& values, const Region& region);

// A value's bytes without its padding, and then the blocks that its containers own, in a form that
// is the same wherever it lies. Nothing if it points to anything else on the heap.
std::optional<Bytes> portable_copy(TypedWorld& world, const Type& type, uint64_t address);
// Makes that value again, in this process's world.
void place_copy(BytesView copy, const Type& type, uint64_t address, game::Game& game);
// At most what the first values in one converted value take of the heap.
uint64_t heap_bytes_for(const FirstValues& values, const Match& match);

}  // namespace tickrec::types
