#pragma once

#include <algorithm>
#include <array>

#include "game/world.hpp"

namespace ashfall {

// Finds the enemies near a place without looking at all of them. It is built anew in each step.
class EnemyGrid {
 public:
  explicit EnemyGrid(const World& world) : world_(world) {
    first_.fill(kNone);
    for (int16_t slot = 0; slot < kEnemySlots; ++slot) {
      const Enemy& enemy = world.enemies[slot];
      if (!enemy.alive()) continue;
      int16_t& first = first_[bucket(enemy.position.y) * kSide + bucket(enemy.position.x)];
      next_[slot] = first;
      first = slot;
    }
  }

  // Calls visit(slot) for each living enemy within `radius` of `centre`.
  template <typename Visit>
  void each_near(Vec2 centre, float radius, Visit visit) const {
    for (int y = bucket(centre.y - radius); y <= bucket(centre.y + radius); ++y) {
      for (int x = bucket(centre.x - radius); x <= bucket(centre.x + radius); ++x) {
        for (int slot = first_[y * kSide + x]; slot != kNone; slot = next_[slot]) {
          const Enemy& enemy = world_.enemies[slot];
          if (enemy.alive() && distance(enemy.position, centre) <= radius) visit(slot);
        }
      }
    }
  }

 private:
  static constexpr int kBucketCells = 16;
  static constexpr int kSide = kMapSide / kBucketCells;

  static int bucket(float coordinate) {
    return std::clamp(int(coordinate) / kBucketCells, 0, kSide - 1);
  }

  const World& world_;
  std::array<int16_t, size_t{kSide} * kSide> first_{};
  std::array<int16_t, kEnemySlots> next_{};
};

}  // namespace ashfall
