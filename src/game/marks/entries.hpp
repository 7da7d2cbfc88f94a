#pragma once

#include <vector>

#include "game/marks/instructions.hpp"

namespace tickrec::marks {

// For each instruction, whether it can be reached by its address: through a pointer, a jump table,
// a return or an exception. It errs towards yes, which costs only time. Throws kRefused if the code
// may have data in it, or may work out addresses within a function.
std::vector<bool> find_entries(const elf::File& library, const Code& code);

}  // namespace tickrec::marks
