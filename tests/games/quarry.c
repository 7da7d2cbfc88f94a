/* A game in the manner of an old C engine, with no schema. Its actions are as estate.cpp's. */
#include <stdlib.h>
#include <string.h>

#include "tickrec/game.h"

typedef struct Thing {
  struct Thing* next;
  void (*think)(struct Thing*);
} Thing;

/* Known only as the Thing that it starts with. */
typedef struct {
  Thing thing;
  int load, rust, axles[9];
} Cart;

typedef struct {
  int count;
  short depths[];
} Shaft;

typedef struct {
  float speed;
  int fuse;
} Charge;

typedef union Slot {
  union Slot* free;
  Charge charge;
} Slot;

typedef struct {
  int kind;
  union {
    int tons;
    Thing* thing;
  };
} Order;

typedef struct {
  Thing* things;
  Charge* charges; /* An array. */
  Shaft* shaft;
  Slot* slots;
  Charge* lit;
  void* secret;
  char* foreman;
  char sign[16];
  Order order;
} Quarry;

static unsigned char rock[64][64];
static char* arena;
static Charge* in_arena;

static void roll(Thing* thing) { ++((Cart*)thing)->load; }
static void rest(Thing* thing) { ((Cart*)thing)->rust += 2; }

static void add_cart(Quarry* quarry) {
  Cart* cart = calloc(1, sizeof *cart);
  cart->thing = (Thing){quarry->things, roll};
  quarry->things = &cart->thing;
}

static uint64_t heap_bytes(const char* config, size_t size) {
  (void)config, (void)size;
  return 1 << 20;
}

static void* create(uint64_t seed, const char* config, size_t size) {
  (void)seed, (void)config, (void)size;
  Quarry* quarry = calloc(1, sizeof *quarry);
  for (int i = 0; i < 3; ++i) add_cart(quarry);
  quarry->charges = calloc(20, sizeof(Charge));
  quarry->shaft = calloc(1, sizeof(Shaft) + 30 * sizeof(short));
  quarry->slots = calloc(8, sizeof(Slot));
  for (int i = 1; i < 7; ++i) quarry->slots[i].free = &quarry->slots[i + 1];
  quarry->lit = &quarry->slots[0].charge;
  quarry->secret = calloc(10, sizeof(int));
  quarry->foreman = strdup("flint");
  strcpy(quarry->sign, "danger");
  arena = calloc(1, 1001);
  in_arena = (Charge*)(arena + 20);
  return quarry;
}

static void change(Quarry* quarry, const char* what) {
  if (!strcmp(what, "clutter")) *(volatile char*)malloc(48) = 1;
  if (!strcmp(what, "larger struct")) ++((Cart*)quarry->things->next)->axles[8];
  if (!strcmp(what, "function")) quarry->things->think = rest;
  if (!strcmp(what, "array")) ++quarry->charges[17].fuse;
  if (!strcmp(what, "flexible array")) ++quarry->shaft->depths[25];
  if (!strcmp(what, "pool")) quarry->lit->speed = 2.5F;
  if (!strcmp(what, "void")) ++((int*)quarry->secret)[3];
  if (!strcmp(what, "text")) quarry->foreman[4] = 's';
  if (!strcmp(what, "chars")) strcpy(quarry->sign, "safe");
  if (!strcmp(what, "after chars")) quarry->sign[12] = 'x';
  if (!strcmp(what, "union")) ++quarry->order.tons;
  if (!strcmp(what, "bytes")) ++rock[40][3];
  if (!strcmp(what, "in arena")) ++in_arena->fuse;
  if (!strcmp(what, "rest of arena")) ++arena[500];
}

static void step(void* state, uint64_t number, const tickrec_action* actions, size_t count) {
  Quarry* quarry = state;
  add_cart(quarry);
  Thing* third = quarry->things->next->next;
  Thing* gone = third->next;
  third->next = NULL;
  free(gone);
  for (Thing* thing = quarry->things; thing != NULL; thing = thing->next) thing->think(thing);
  quarry->charges[number % 20].speed += 1;
  for (size_t i = 0; i < count; ++i) {
    char what[32] = "";
    memcpy(what, actions[i].data, actions[i].size < sizeof what ? actions[i].size : 0);
    change(quarry, what);
  }
}

const tickrec_game tickrec_game_definition = {.interface_version = TICKREC_GAME_INTERFACE,
                                              .name = "quarry",
                                              .steps_per_second = 30,
                                              .heap_bytes = heap_bytes,
                                              .create = create,
                                              .step = step};
