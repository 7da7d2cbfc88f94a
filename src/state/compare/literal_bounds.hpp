#pragma once

#include <vector>

#include "game/elf/file.hpp"

namespace tickrec::types {

// In order, where a literal may end: with a piece, at a place that the build refers to, or where
// one of `starts` does. Empty if the build has no table of its pieces.
enum class Starts : uint8_t { kOfPieces, kOfSymbols };
std::vector<uint64_t> literal_bounds_in(const elf::File& file, Starts starts);

}  // namespace tickrec::types
