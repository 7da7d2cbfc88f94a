#pragma once

#include "game/elf/file.hpp"

namespace tickrec::marks {

// The contents of a game's section .tickrec.marks, as in docs/formats/marks.md. Throws kRefused,
// with the reason, unless every write by the library's code can be marked.
Bytes make_section(const elf::File& library);

}  // namespace tickrec::marks
