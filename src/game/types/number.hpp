#pragma once

#include <optional>

#include "game/types/value.hpp"

namespace tickrec::types {

// The value in `bytes`, whose type is_number().
Scalar decode_number(const Type& type, BytesView bytes);

// The same value in another type, or nothing if that type cannot hold it. Enums go by name.
std::optional<Bytes> convert_number(const Type& from, BytesView bytes, const Type& to);

}  // namespace tickrec::types
