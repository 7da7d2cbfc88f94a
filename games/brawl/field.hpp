#pragma once

#include <chipmunk/chipmunk.h>

#include <map>

#include "brawl/ground.hpp"

namespace brawl {

enum class Kind : uint8_t { kTank, kDrone, kCrate, kShot };
TICKREC_DESCRIBE_ENUM(Kind, kTank, kDrone, kCrate, kShot);

// Chipmunk's bodies are not described, so an entity copies out what engineers will want to see.
struct Entity {
  Kind kind;
  int32_t health;
  double x;
  double y;
  cpBody* body;
  cpShape* shape;
};
TICKREC_DESCRIBE(Entity, kind, health, x, y, body, shape);

struct Hit {
  uint32_t shot;
  uint32_t victim;  // 0 for a wall.
};
TICKREC_DESCRIBE(Hit, shot, victim);

// A walled field, seen from above, and the rigid bodies on it. It knows no rules.
struct Field {
  explicit Field(uint64_t map);
  Field(const Field&) = delete;  // The space points back at it.

  // Returns the new entity's id, which is never 0 and never used again.
  uint32_t spawn(Kind kind, cpVect position, cpVect velocity);
  void remove(uint32_t id);
  // Moves everything, and lists in `hits` what the shots met.
  void advance(double seconds);

  Ground ground;
  cpSpace* space = cpSpaceNew();
  std::map<uint32_t, Entity> entities;
  std::vector<Hit> hits;
  uint32_t spawned = 0;
};
TICKREC_DESCRIBE(Field, ground, space, entities, hits, spawned);

double radius_of(Kind kind);

}  // namespace brawl
