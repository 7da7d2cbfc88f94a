/* Six seeded players who never react to the game. The recording server and the plain build share
 * them. */
#pragma once
#include <stdbool.h>
#include <stdint.h>

enum { BOTS = 6, BOT_INPUT = 0, BOT_JOIN = 1, BOT_LEAVE = 2 };

typedef struct {
  uint64_t random;
  bool come_and_go;
  bool present[BOTS + 1];
  uint8_t keys[BOTS + 1][3]; /* A direction, which is held for a while; a button; a choice. */
} Bots;

static inline uint32_t bots_roll(Bots* bots, uint32_t sides) {
  bots->random = bots->random * 2862933555777941757u + 3037000493u;
  return (uint32_t)(bots->random >> 32) % sides;
}

/* The kind of action that a client sends in this step, or -1. */
static inline int bots_act(Bots* bots, uint32_t client) {
  if (!bots->present[client]) {
    bots->present[client] = bots_roll(bots, 20) == 0;
    return bots->present[client] ? BOT_JOIN : -1;
  }
  if (bots->come_and_go && bots_roll(bots, 900) == 0) {
    bots->present[client] = false;
    return BOT_LEAVE;
  }
  if (bots_roll(bots, 2) == 0) return -1;
  if (bots_roll(bots, 15) == 0) bots->keys[client][0] = bots_roll(bots, 256);
  bots->keys[client][1] = bots_roll(bots, 256);
  bots->keys[client][2] = bots_roll(bots, 256);
  return BOT_INPUT;
}
