#pragma once

#include <cstdint>

namespace tickrec::ingame {

// What a gate leads to.
struct Import {
  uint64_t function;
  uint64_t traits;
};

// False for a function that returns twice, changes stacks or has a convention of its own.
bool can_pass_gate(const char* name);

// What is known of a function of that library, as the flags in gates.h. They make its gate quicker,
// and let it clear the registers that could have held a result. Any function is safe with none.
uint64_t traits_of(const char* name, const char* library_path);

}  // namespace tickrec::ingame
