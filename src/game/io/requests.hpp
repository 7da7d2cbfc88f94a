// What the parts of GameIo share.
#pragma once

#include <fcntl.h>

#include <algorithm>
#include <optional>

#include "base/bytes.hpp"
#include "game/runtime/cards.hpp"
#include "game/runtime/exchange.hpp"

namespace tickrec::game {

// To the game, with its count.
inline int64_t give(BytesView bytes, void* to, uint64_t size) {
  size = std::min<uint64_t>(size, bytes.size());
  if (cards::map_table()) mark_in_world(reinterpret_cast<uint64_t>(to), size);
  return static_cast<int64_t>(bytes.copy(static_cast<char*>(to), size));
}

// A write that appends has none.
inline std::optional<uint64_t> place_in(const ingame::FileHandle& file, uint64_t offset) {
  return (file.flags & O_APPEND) != 0 ? std::nullopt : std::optional(offset);
}

}  // namespace tickrec::game
