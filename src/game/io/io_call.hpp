#pragma once

#include <fcntl.h>

#include <algorithm>
#include <optional>

#include "base/bytes.hpp"
#include "game/runtime/cards.hpp"
#include "game/runtime/exchange.hpp"

namespace tickrec::game {

// One request of a game's. ingame::Request says what its members mean. It borrows from the game.
struct IoCall {
  ingame::Request request{};
  const char* path = nullptr;
  uint64_t number = 0;
  void* data = nullptr;
  uint64_t size = 0;
  const ingame::FileHandle* file = nullptr;

  const char* text() const { return static_cast<const char*>(data); }
  BytesView bytes() const { return {text(), size}; }
  // Of a write. One that appends has none.
  std::optional<uint64_t> offset() const {
    return (file->flags & O_APPEND) != 0 ? std::nullopt : std::optional(number);
  }

  // Copies to `data` as many as fit, and gives their count.
  int64_t give(BytesView answer) const {
    const uint64_t count = std::min<uint64_t>(size, answer.size());
    if (cards::map_table()) mark_in_world(reinterpret_cast<uint64_t>(data), count);
    return static_cast<int64_t>(answer.copy(static_cast<char*>(data), count));
  }
};

}  // namespace tickrec::game
