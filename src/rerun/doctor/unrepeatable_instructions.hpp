#pragma once

#include <string>
#include <vector>

#include "game/elf/file.hpp"

namespace tickrec::doctor {

// Those that ask the processor or the kernel, and so pass no gate, as in "roll() has the
// instruction rdrand". They may never run, or run harmlessly, so they are only ever suspects.
std::vector<std::string> unrepeatable_instructions(const elf::File& library);

}  // namespace tickrec::doctor
