/* The C interface between a game and tickrec. C++ games use game.hpp, which is built on it.
 *
 * A game is a shared library, built by tickrec_add_game(), that defines `tickrec_game_definition`.
 * Its globals and all that it allocates make up its world, which tickrec hashes, checkpoints and
 * restores. A step must depend on nothing but the world, that step's actions, and what tickrec
 * records for it: the files, variables and clocks of docs/integration.md.
 */
#ifndef TICKREC_GAME_H
#define TICKREC_GAME_H

#include <stddef.h>
#include <stdint.h>

#include "tickrec/schema.h"

#ifdef __cplusplus
extern "C" {
#endif

#define TICKREC_GAME_INTERFACE 1
#define TICKREC_HAS_RELOAD 1 /* Older headers have no tickrec_game::reload. */

/* tickrec treats every kind alike. These have names so that its tools can print them. */
enum tickrec_action_kind {
  TICKREC_ACTION_INPUT = 0,
  TICKREC_ACTION_JOIN = 1,
  TICKREC_ACTION_LEAVE = 2,
  TICKREC_ACTION_CHAT = 3,
  TICKREC_ACTION_ADMIN = 4,
  TICKREC_ACTION_BACKEND = 5,
  TICKREC_ACTION_CONFIG = 6,
  TICKREC_ACTION_CLOCK = 7,
  TICKREC_ACTION_FIRST_CUSTOM = 256
};

/* Anything that enters the world from outside. */
typedef struct tickrec_action {
  uint16_t kind;
  uint32_t client;   /* 0 if it comes from no client. */
  uint32_t sequence; /* The client's own count of what it has sent. */
  uint32_t size;
  const void* data; /* Valid until the step returns. */
} tickrec_action;

typedef struct tickrec_game {
  uint32_t interface_version; /* TICKREC_GAME_INTERFACE */
  const char* name;
  uint32_t steps_per_second;

  /* Optional. The most that the game will have allocated at once, which fixes the world's size.
   * Without it, the world grows as the game allocates. */
  uint64_t (*heap_bytes)(const char* config, size_t config_size);
  /* Makes step 0. Returns the state that the other callbacks get. */
  void* (*create)(uint64_t seed, const char* config, size_t config_size);
  /* The first step is number 1. */
  void (*step)(void* state, uint64_t number, const tickrec_action* actions, size_t action_count);

  /* Optional. The type of `*state`, which lets tools name its parts. */
  const tickrec_type* schema;
  /* Optional. Shows the world by calling tickrec_draw(). It must not change the world. */
  void (*draw)(const void* state);

  /* Only for tickrec_add_game(OWN_MEMORY), in which the world is what `save` writes, `heap_bytes`
   * is the most that it writes, and `schema` describes those bytes. `save` runs after every step
   * and calls tickrec_save(). `load` returns a state, as `create` does, and `destroy`, which is
   * optional, frees one. */
  void (*save)(const void* state);
  void* (*load)(const void* saved, size_t size);
  void (*destroy)(void* state);

  /* Optional. `tickrec rebase` calls it on the new build, for each changed asset that it cannot
   * swap in by itself. It puts the asset to use and leaves the game's state as it is, or returns 0.
   * It is never called for a patch's verdict. */
  int (*reload)(void* state, const char* asset);
} tickrec_game;

__attribute__((visibility("default"))) extern const tickrec_game tickrec_game_definition;

/* ---- What a game can call ---- */

#define TICKREC_EVERY_CLIENT 0

/* Queues an outgoing message, which the server gets when the step returns. */
void tickrec_send(uint32_t client, const void* data, size_t size);

/* A file listed under ASSETS in tickrec_add_game(), or NULL. A zero byte follows its `*size`
 * bytes. The pointer may be kept in the world. */
const void* tickrec_asset(const char* name, size_t* size);

/* Appends to the saved state. For use in `save`. */
void tickrec_save(const void* data, size_t size);

/* Between these calls, which nest, malloc and new take memory from outside the world: for logging
 * or profiling. Nothing in the world may point to that memory or depend on it. */
void tickrec_outside_begin(void);
void tickrec_outside_end(void);

/* Keeps a global out of the world. It needs a constant initialiser, which each process starts from:
 *   TICKREC_OUTSIDE static FILE* log_file; */
#define TICKREC_OUTSIDE __attribute__((section(".tickrec.outside")))

/* Ends the step, and with it the room, with an error. */
__attribute__((noreturn)) void tickrec_fail(const char* reason);

enum tickrec_shape_kind {
  TICKREC_SHAPE_VIEW = 0,      /* The area to show: corner x, y and size a, b. */
  TICKREC_SHAPE_RECTANGLE = 1, /* Corner x, y and size a, b. */
  TICKREC_SHAPE_CIRCLE = 2,    /* Centre x, y and radius a. */
  TICKREC_SHAPE_LINE = 3,      /* From x, y to a, b. */
  TICKREC_SHAPE_TEXT = 4       /* `text` at x, y with height a. */
};

/* In the game's own units, with y growing downwards. Later shapes cover earlier ones. */
typedef struct tickrec_shape {
  uint32_t kind;
  uint32_t rgba; /* 0xRRGGBBAA */
  float x, y, a, b;
  /* May be NULL. For any shape but text, the path of what it shows, such as "enemies[412]". */
  const char* text;
} tickrec_shape;

void tickrec_draw(const tickrec_shape* shape);

#ifdef __cplusplus
}
#endif

#endif
