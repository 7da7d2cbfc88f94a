#pragma once

#include <optional>

#include "game/loader/game.hpp"
#include "game/loader/library.hpp"

namespace tickrec::game {

// A game with its world in this process's private memory, unrecorded: for the doctor and for tests.
class PrivateRoom {
 public:
  explicit PrivateRoom(const std::filesystem::path& library, Marks marks = Marks::kNone)
      : game_(library, marks) {}

  Game& game() { return game_; }
  BytesView world() const {
    const bool has_header = memory_ && ingame::world_header().heap_end != 0;
    const uint64_t grown = game_.grows() && has_header ? Game::world_bytes_now() : 0;
    return {reinterpret_cast<const char*>(kWorldAddress), std::max(world_bytes_, grown)};
  }

  // Replaces the world with `start`, and then zeros.
  void map(uint64_t world_bytes, BytesView start = {}) {
    unmap();
    memory_.emplace(kWorldAddress, world_bytes);
    world_bytes_ = world_bytes;
    start.copy(reinterpret_cast<char*>(kWorldAddress), world_bytes);
  }

  Outgoing create(uint64_t seed, BytesView config) {
    unmap();
    map(game_.world_bytes(config));
    return game_.create(world_bytes_, seed, config);
  }

  void restore(BytesView world) {
    map(world.size(), world);
    game_.resume();
  }

 private:
  void unmap() {
    memory_.reset();
    unmap_world();
  }

  Game game_;
  std::optional<FixedMapping> memory_;
  uint64_t world_bytes_ = 0;
};

}  // namespace tickrec::game
