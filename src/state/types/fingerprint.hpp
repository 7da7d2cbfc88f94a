#pragma once

#include "state/types/matches.hpp"
#include "state/types/world_view.hpp"

namespace tickrec::types {

// Takes one more number into a hash, every bit of which then depends on every bit of both.
constexpr uint64_t mix(uint64_t hash, uint64_t number) {
  const auto product =
      static_cast<unsigned __int128>(hash ^ number ^ 0x2d35'8dcc'aa6c'78a5) * 0x9e37'79b9'7f4a'7c15;
  return (static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64)) + hash;
}

// A number that is the same for equal values in either build, wherever they are. It pairs the keys
// of two hash tables, or the rows of two tables, which are then compared in full. Throws kDamaged.
uint64_t fingerprint_of(const WorldView& world, const Match& match, Side side, uint64_t address);
// Takes in unions, optionals, variants and containers too, unless a pointer leads to them.
uint64_t full_fingerprint_of(const WorldView& world, const Match& match, Side side,
                             uint64_t address);

}  // namespace tickrec::types
