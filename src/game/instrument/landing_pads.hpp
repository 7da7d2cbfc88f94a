#pragma once

#include <vector>

#include "game/elf/file.hpp"

namespace tickrec::marks {

// Every address at which unwinding an exception can resume a function. Throws kRefused if the
// tables are in a form that neither GCC nor Clang writes.
std::vector<uint64_t> landing_pads(const elf::File& library);

}  // namespace tickrec::marks
