#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "wire/geometry.hpp"

namespace ashfall {

constexpr int kMapSide = 1024;  // In cells.
constexpr int kBeacons = 16;

enum class Ground : uint8_t { kAsh, kRoad, kRock, kBedrock };

struct Cell {
  Ground ground = Ground::kAsh;
  uint8_t strength = 0;   // Of rock: the damage that it can still take.
  uint8_t ash_depth = 0;  // Slows whatever crosses it.
  uint8_t height = 0;     // Vehicles climb slower than they descend.

  bool blocked() const { return ground >= Ground::kRock; }
};

// How far one cell is from each beacon, around the rocks. Walking downhill in one of these numbers
// leads to that beacon, so a thousand enemies find their paths with eight look-ups each.
struct Route {
  std::array<int16_t, kBeacons> cost;
};

// The destructible map. It is made from the map's number alone, so rooms on one map start alike.
struct Terrain {
  std::array<Vec2, kBeacons> beacons;  // A ring, joined by a road.
  std::vector<Cell> cells;
  std::vector<Route> routes;

  explicit Terrain(uint64_t map);

  // Anything off the map is bedrock.
  const Cell& at(int x, int y) const;
  const Cell& at(Vec2 place) const { return at(int(place.x), int(place.y)); }

  bool leads_to(int beacon, Vec2 from) const;
  // The direction in which to leave `from`, as a unit vector. It is zero where there is no way.
  Vec2 way_to(int beacon, Vec2 from) const;
  // Where something at `from` ends up if it tries to move by `move`. It slides along rock.
  Vec2 slide(Vec2 from, Vec2 move) const;

  // Chips at the rock at `place`. When it breaks, routes nearby learn of the short cut.
  void damage(Vec2 place, uint8_t amount);
};

}  // namespace ashfall
