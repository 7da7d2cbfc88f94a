#pragma once

#include <optional>
#include <string>
#include <variant>

#include "base/bytes.hpp"
#include "state/types/type.hpp"

namespace tickrec::types {

// A value without parts. It is std::monostate for a null pointer or an empty optional. An enum is
// its name if it has one, and a pointer that cannot be followed is the name of what it points to.
using Scalar = std::variant<std::monostate, bool, int64_t, uint64_t, double, std::string>;

// The value in `bytes`, whose type is_number().
Scalar decode_number(const Type& type, BytesView bytes);

// The same, for any such type but a float.
int64_t integer_of(const Type& type, BytesView bytes);
// The type of such an integer, if the compiler keeps it as a flag.
Type as_flag(Type integer, std::array<int64_t, 2> values);

// A float is the nearest double. An integer that 64 bits cannot hold is a text of 39 digits, and a
// complex number is a text too.
Scalar decode_rare_number(RareNumber sort, BytesView bytes);

// Whether two numbers mean the same. Enums go by name, and floats of one size bit for bit.
bool are_equal_numbers(const Type& type, BytesView bytes, const Type& other, BytesView other_bytes);

// Writes the same value in another type. False if that cannot hold it.
bool convert_number(const Type& from, BytesView bytes, const Type& to, char* converted);

// What an enum's number becomes in a later version of the enum. Nothing if its enumerator is gone,
// or if it has several and nothing says which it follows.
std::optional<int64_t> renumber(const Type& from, int64_t value, const Type& to);
// Whether some enumerator has these numbers in these two versions of an enum.
bool share_a_name(const Type& from, int64_t value, const Type& to, int64_t other);

}  // namespace tickrec::types
