#pragma once

#include <tickrec/game.hpp>

#include <algorithm>
#include <vector>

#include "synthetic/draws.hpp"

namespace brawl {

constexpr double kFieldMetres = 312;

struct Tile {
  uint16_t height;
  uint8_t mud;   // How much it slows what crosses it.
  uint8_t wear;  // Tracks and scorch marks.
};
TICKREC_DESCRIBE(Tile, height, mud, wear);

// The map: 32 MB that rooms on the same one share at first, and that play slowly wears down.
struct Ground {
  static constexpr size_t kTilesPerMetre = 9;
  static constexpr size_t kSide = static_cast<size_t>(kFieldMetres) * kTilesPerMetre;
  static constexpr size_t kTilesPerPuddle = 64;

  explicit Ground(uint64_t map) : tiles(kSide * kSide) {
    using tickrec::synthetic::mix;
    for (size_t i = 0; i < tiles.size(); ++i) {
      tiles[i].height = static_cast<uint16_t>(mix(map, i) % 4096);
      tiles[i].mud = static_cast<uint8_t>(mix(~map, i / kTilesPerPuddle) % 8);
    }
  }

  Tile& at(double x, double y) {
    const auto index = [](double metres) {
      return static_cast<size_t>(std::clamp(metres * kTilesPerMetre, 0.0, kSide - 1.0));
    };
    return tiles[index(y) * kSide + index(x)];
  }

  std::vector<Tile> tiles;
};
TICKREC_DESCRIBE(Ground, tiles);

}  // namespace brawl
