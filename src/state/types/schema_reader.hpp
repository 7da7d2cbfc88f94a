#pragma once

#include <deque>

#include "game/elf/file.hpp"
#include "state/types/type.hpp"

namespace tickrec::types {

// Copies a library's tickrec_types into `types`, and returns the root's. Throws kInvalid.
const Type& read_schema(const elf::File& file, uint64_t root_address, std::deque<Type>& types);

}  // namespace tickrec::types
