/* An engine, in C, that keeps its own memory and gives tickrec save and load callbacks. */
#include <stdlib.h>
#include <string.h>
#include <tickrec/game.h>

enum { RACERS = 8 };

/* What is saved: no pointers, and no padding that was never written. */
typedef struct Saved {
  uint64_t random;
  uint64_t distance[RACERS];
} Saved;

typedef struct Engine {
  Saved saved;
  const uint64_t* leader; /* Derived, so `load` works it out again. */
} Engine;

static void find_leader(Engine* engine) {
  engine->leader = &engine->saved.distance[0];
  for (int i = 1; i < RACERS; ++i) {
    if (engine->saved.distance[i] > *engine->leader) engine->leader = &engine->saved.distance[i];
  }
}

static void* load(const void* saved, size_t size) {
  Engine* engine = malloc(sizeof *engine);
  if (engine == NULL || size != sizeof engine->saved) tickrec_fail("cannot load the saved state");
  memcpy(&engine->saved, saved, size);
  find_leader(engine);
  return engine;
}

static void save(const void* state) { tickrec_save(&((const Engine*)state)->saved, sizeof(Saved)); }

static uint64_t heap_bytes(const char* config, size_t config_size) { return sizeof(Saved); }

static void* create(uint64_t seed, const char* config, size_t config_size) {
  const Saved start = {.random = seed};
  return load(&start, sizeof start);
}

static void step(void* state, uint64_t number, const tickrec_action* actions, size_t count) {
  Engine* engine = state;
  for (size_t i = 0; i < count; ++i) {
    uint64_t* distance = &engine->saved.distance[actions[i].client % RACERS];
    engine->saved.random = engine->saved.random * 6364136223846793005U + actions[i].size;
    *distance += (engine->saved.random >> 61) + (distance == engine->leader ? 0 : 1);
  }
  find_leader(engine);
  tickrec_send(TICKREC_EVERY_CLIENT, engine->leader, sizeof *engine->leader);
}

static const tickrec_type number_type = {TICKREC_TYPE_UINT, 8, 8};
static const tickrec_type distances_type = {TICKREC_TYPE_ARRAY, 8, 8 * RACERS, NULL, &number_type};
static const tickrec_member saved_fields[] = {
    {"random", offsetof(Saved, random), &number_type},
    {"distance", offsetof(Saved, distance), &distances_type},
};
static const tickrec_type saved_type = {TICKREC_TYPE_STRUCT, 8, sizeof(Saved), "Saved", NULL,
                                        saved_fields,        2};

const tickrec_game tickrec_game_definition = {
    .interface_version = TICKREC_GAME_INTERFACE,
    .name = "engine",
    .steps_per_second = 30,
    .heap_bytes = heap_bytes,
    .create = create,
    .step = step,
    .schema = &saved_type,
    .save = save,
    .load = load,
    .destroy = free,
};
