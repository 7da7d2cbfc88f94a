#pragma once

#include <algorithm>

#include "base/bytes.hpp"
#include "game/runtime/layout.hpp"

namespace tickrec::types {

constexpr size_t kAddressBytes = 6;  // A word's other two are zero, or a tag.

// Calls visit(offset), in order, wherever six of these bytes could be an address in a game's
// library or its world, aligned or not. It passes over other bytes as fast as memory delivers them.
void for_each_possible_address(BytesView bytes, const auto& visit) {
  // Every such address has one of two values in its highest two bytes.
  constexpr auto kTop = static_cast<char>(ingame::kLibraryAddress >> 40);
  constexpr auto kNext = static_cast<char>(ingame::kLibraryAddress >> 32 | 1);
  static_assert(ingame::kLibraryAddress >> 33 == ingame::kWorldLimitAddress >> 33);
  constexpr size_t kBlockBytes = 128;
  const auto starts_one = [](const char* at) -> uint8_t {
    return (at[kAddressBytes - 1] == kTop) & ((at[kAddressBytes - 2] | 1) == kNext);
  };

  const size_t starts = bytes.size() - std::min(bytes.size(), kAddressBytes - 1);
  for (size_t block = 0; block < starts; block += kBlockBytes) {
    const char* const first = bytes.data() + block;
    const size_t count = std::min(kBlockBytes, starts - block);
    if (starts >= kBlockBytes) {
      const char* const whole = first + count - kBlockBytes;  // The last block overlaps.
      uint8_t any = 0;
      for (size_t i = 0; i < kBlockBytes; ++i) any |= starts_one(whole + i);  // Vectorised.
      if (any == 0) continue;
    }
    for (size_t i = 0; i < count; ++i) {
      if (starts_one(first + i) != 0) visit(block + i);
    }
  }
}

}  // namespace tickrec::types
