#pragma once

#include "elf/file.hpp"

namespace tickrec::elf {

// A library that does exactly what this one does, but in which no function, constant or global has
// its old address. Constants and globals all move by one distance, and each function by its own.
// Its debug information still has the old addresses. Throws kInvalid.
//
// The distances are chosen to change an address's bucket in the usual kinds of hash table.
Bytes displace(const File& library);

}  // namespace tickrec::elf
