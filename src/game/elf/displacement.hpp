#pragma once

#include <vector>

#include "game/elf/file.hpp"

namespace tickrec::elf {

// Constants or globals that stay together, in order of address.
using Run = std::vector<const Symbol*>;

// A library that does what this one does, but in which no function, constant or global has its old
// address. Each function moves by a distance of its own, and so does each of `runs`, which are in
// order too. All other data moves by one distance. The distances are chosen to change an address's
// bucket in the usual kinds of hash table. Debug information still has the old addresses.
//
// With `runs` the result can be wrong: code may take an address just outside the table that it
// means, which is then taken for the neighbour's. Throws kInvalid.
Bytes displace(const File& library, const std::vector<Run>& runs = {});

}  // namespace tickrec::elf
