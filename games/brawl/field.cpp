#include "brawl/field.hpp"

#include <tickrec/jobs.hpp>

#include <array>

namespace brawl {
namespace {

struct Build {
  double mass;
  double radius;
  int32_t health;
  double drag;  // The part of its speed that it loses in a second, on dry ground.
};

// In the order of Kind.
constexpr std::array<Build, 4> kBuilds{{
    {.mass = 20, .radius = 1.5, .health = 100, .drag = 0.8},
    {.mass = 1, .radius = 0.5, .health = 2, .drag = 0.8},
    {.mass = 4, .radius = 1, .health = 6, .drag = 1.5},
    {.mass = 0.2, .radius = 0.2, .health = 1, .drag = 0},
}};

constexpr int kSubsteps = 4;  // So that no shot jumps over a drone, or a wall.
constexpr double kWallMetres = 1;
constexpr cpCollisionType kShotCollision = 1;

// What the ground does to an entity in one step.
struct Slowing {
  Entity* entity;
  Tile* tile = nullptr;
  double kept = 1;  // Of its speed.
};

const Build& build_of(Kind kind) { return kBuilds.at(static_cast<size_t>(kind)); }

uint32_t id_of(const cpShape* shape) {
  return static_cast<uint32_t>(reinterpret_cast<uintptr_t>(cpShapeGetUserData(shape)));
}

// Nothing may be removed while the space steps, so hits are only noted.
cpBool note_hit(cpArbiter* contact, cpSpace* /*space*/, void* field) {
  CP_ARBITER_GET_SHAPES(contact, shot, victim);
  static_cast<Field*>(field)->hits.push_back({id_of(shot), id_of(victim)});
  return cpTrue;
}

}  // namespace

double radius_of(Kind kind) { return build_of(kind).radius; }

Field::Field(uint64_t map) : ground(map) {
  constexpr double kLow = -kWallMetres;
  constexpr double kHigh = kFieldMetres + kWallMetres;
  constexpr std::array<cpVect, 4> kCorners{
      {{kLow, kLow}, {kHigh, kLow}, {kHigh, kHigh}, {kLow, kHigh}}};
  for (size_t i = 0; i < kCorners.size(); ++i) {
    cpSpaceAddShape(space, cpSegmentShapeNew(cpSpaceGetStaticBody(space), kCorners[i],
                                             kCorners[(i + 1) % kCorners.size()], kWallMetres));
  }
  cpCollisionHandler* shots = cpSpaceAddWildcardHandler(space, kShotCollision);
  shots->beginFunc = note_hit;
  shots->userData = this;
}

uint32_t Field::spawn(Kind kind, cpVect position, cpVect velocity) {
  const uint32_t id = ++spawned;
  const Build& build = build_of(kind);
  cpBody* body = cpSpaceAddBody(space, cpBodyNew(0, 0));  // Its shape gives it mass.
  cpBodySetPosition(body, position);
  cpBodySetVelocity(body, velocity);

  const bool square = kind == Kind::kTank || kind == Kind::kCrate;
  cpShape* shape = square ? cpBoxShapeNew(body, 2 * build.radius, 2 * build.radius, 0)
                          : cpCircleShapeNew(body, build.radius, cpvzero);
  cpSpaceAddShape(space, shape);
  cpShapeSetMass(shape, build.mass);
  cpShapeSetFriction(shape, 0.6);
  cpShapeSetElasticity(shape, 0.5);
  cpShapeSetUserData(shape, reinterpret_cast<void*>(uintptr_t{id}));  // NOLINT(*-int-to-ptr)
  if (kind == Kind::kShot) cpShapeSetCollisionType(shape, kShotCollision);

  entities[id] = {kind, build.health, position.x, position.y, body, shape};
  return id;
}

void Field::remove(uint32_t id) {
  const Entity& entity = entities.at(id);
  ++ground.at(entity.x, entity.y).wear;
  cpSpaceRemoveShape(space, entity.shape);
  cpSpaceRemoveBody(space, entity.body);
  cpShapeFree(entity.shape);
  cpBodyFree(entity.body);
  entities.erase(id);
}

void Field::advance(double seconds) {
  hits.clear();
  for (int i = 0; i < kSubsteps; ++i) cpSpaceStep(space, seconds / kSubsteps);
  std::vector<Slowing> slowings;
  slowings.reserve(entities.size());
  for (auto& [id, entity] : entities) slowings.push_back({&entity});
  tickrec::parallel_for(slowings.size(), [&](size_t index) {
    auto& [entity, tile, kept] = slowings[index];
    const cpVect position = cpBodyGetPosition(entity->body);
    entity->x = position.x;
    entity->y = position.y;
    tile = &ground.at(entity->x, entity->y);
    kept = 1 - build_of(entity->kind).drag * (1 + tile->mud / 8.0) * seconds;
  });
  // Two tanks may be on one tile, and setting a body's speed wakes those that it touches.
  for (const auto& [entity, tile, kept] : slowings) {
    if (entity->kind == Kind::kTank) ++tile->wear;
    cpBodySetVelocity(entity->body, cpBodyGetVelocity(entity->body) * kept);
    cpBodySetAngularVelocity(entity->body, cpBodyGetAngularVelocity(entity->body) * kept);
  }
}

}  // namespace brawl
