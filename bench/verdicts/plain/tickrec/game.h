/* Stands in for tickrec's header in the plain builds, which use none of tickrec's code. */
#pragma once
#include <stddef.h>
#include <stdint.h>

enum { TICKREC_ACTION_INPUT, TICKREC_ACTION_JOIN, TICKREC_ACTION_LEAVE };
#define TICKREC_GAME_INTERFACE 1
#define TICKREC_EVERY_CLIENT 0
#define TICKREC_OUTSIDE

typedef struct {
  int kind;
  uint32_t client, size;
  const void* data;
} tickrec_action;

typedef struct {
  int interface_version;
  const char* name;
  int steps_per_second;
  uint64_t (*heap_bytes)(const char*, size_t);
  void* (*create)(uint64_t, const char*, size_t);
  void (*step)(void*, uint64_t, const tickrec_action*, size_t);
} tickrec_game;

static void tickrec_send(uint32_t client, const void* data, size_t size);
static const void* tickrec_asset(const char* name, size_t* size);
static void tickrec_fail(const char* reason);
static void tickrec_outside_begin(void) {}
static void tickrec_outside_end(void) {}
