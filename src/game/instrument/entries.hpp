#pragma once

#include <vector>

#include "game/instrument/instructions.hpp"

namespace tickrec::marks {

// By the index of each instruction. They err towards yes, which costs only time.
struct Entries {
  // It can be reached by its address: through a pointer, a jump table, a return or an exception.
  std::vector<bool> is_entry;
  std::vector<bool> is_callee;  // A call can lead to it.
  std::set<size_t>
      known_elsewhere;  // The entries whose addresses another function takes or looks up.
};

// Throws kRefused if whole code may be entered where no instruction starts.
Entries find_entries(const elf::File& library, const Code& code);

// Those, and each instruction that a jump or a call names.
std::vector<bool> with_jump_targets(const Code& code, std::vector<bool> is_entry);

}  // namespace tickrec::marks
