#pragma once

#include "game/elf/file.hpp"
#include "game/elf/pieces.hpp"

namespace tickrec::marks {

// `linked` is `library` before it got its stubs for instructions, and `map` is what the linker said
// of it. The objects that the map names must still be there. Throws kRefused, with the reason,
// unless every reference is understood.
elf::PieceTable find_pieces(const elf::File& library, const elf::File& linked,
                            std::string_view map);

}  // namespace tickrec::marks
