#pragma once

#include <vector>

#include "game/instrument/instructions.hpp"

namespace tickrec::marks {

// For each instruction, whether it can be reached by its address: through a pointer, a jump table,
// a return or an exception. It errs towards yes, which costs only time. Throws kRefused if whole
// code may have data in it, or may work out addresses within a function.
std::vector<bool> find_entries(const elf::File& library, const Code& code);

// Those, and each instruction that a jump or a call names.
std::vector<bool> with_jump_targets(const Code& code, std::vector<bool> is_entry);

}  // namespace tickrec::marks
