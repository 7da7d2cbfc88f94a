#include "convoy.h"

#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tickrec/game.h>

static const int boost_steps = 45;
static const int sky_drag[] = {0, 10, 25};
static int wave_timer = 60;
static const char* headline = "quiet roads";

static Event* schedule(World* w, EventKind kind, int delay) {
  if (w->event_count == w->event_capacity) {
    w->event_capacity += 4;
    w->events = realloc(w->events, w->event_capacity * sizeof(Event));
    memset(w->events + w->event_count, 0, (w->event_capacity - w->event_count) * sizeof(Event));
  }
  Event* event = &w->events[w->event_count++];
  memset(event, 0, sizeof *event);
  event->kind = kind;
  event->at = w->now + delay;
  return event;
}

static int weight_of(const Truck* t) {
  int weight = 0;
  for (int c = 0; c < NUM_CARGO; c++) weight += t->load[c] * cargo_info[c].weight;
  return weight;
}

static Depot* depot_near(World* w, float x) {
  for (int d = 0; d < DEPOTS; d++) {
    if (fabsf(w->depots[d].position - x) < 12) return &w->depots[d];
  }
  return NULL;
}

static void drive(World* w, Truck* t, int direction) {
  float speed = tuning.truck_speed - 0.02f * weight_of(t);
  if (t->flags & FLAG_BOOSTED) speed *= 1.5f;
  speed *= (100 - sky_drag[w->sky]) / 100.f;
  if (t->fuel == 0) speed = 0.4f;
  t->x += direction * speed;
  if (t->x < 0) t->x = 0;
  if (t->x > ROAD_LENGTH - 1) t->x = ROAD_LENGTH - 1;
  if (direction != 0 && t->fuel > 0) t->fuel--;
  if (direction != 0 && w->potholes[(int)t->x] > 0) t->hull -= 1;
}

static void buy(World* w, Truck* t, Cargo cargo) {
  Depot* depot = depot_near(w, t->x);
  if (!depot) return;
  depot->visits++;
  int crates = t->flags & FLAG_BOOSTED ? 2 : 1;
  int cost = crates * cargo_info[cargo].price;
  if (depot->stock[cargo] <= 0 || t->cash < cost || weight_of(t) > 20) return;
  depot->stock[cargo] -= crates;
  t->load[cargo] += crates;
  t->cash -= cost;
  stats.turnover += cost;
  say(t->client, "bought %s, stock %d", cargo_info[cargo].name, depot->stock[cargo]);
}

static void deliver(World* w, Truck* t) {
  Contract* job = t->contract;
  if (!job && w->offers) {
    t->contract = w->offers;
    w->offers = w->offers->next;
    t->contract->next = NULL;
    t->contract->due = w->now + 260;
  }
  if (!job || !depot_near(w, t->x) || t->load[job->cargo] == 0) return;
  t->load[job->cargo]--;
  t->cash += job->reward;
  if (++stats.deliveries % 5 == 0) t->flags |= FLAG_ARMOURED;
  headline = "goods delivered";
  free(job);
  t->contract = NULL;
}

static void shoot(World* w, Truck* t) {
  for (Raider* r = w->raiders; r; r = r->next) {
    if (fabsf(r->x - t->x) > tuning.gun_range) continue;
    r->health -= tuning.gun_damage + roll(w, 4);
    if (r->health <= 0) t->cash += 6;
    break;
  }
}

static void call_airdrop(World* w, Truck* t) {
  if (t->fuel > 410) return;
  Event* drop = schedule(w, EVENT_AIRDROP, 40);
  drop->airdrop.client = t->client;
  drop->airdrop.litres = 100;
}

static void prowl(World* w, Raider* r);

static void ram(World* w, Raider* r) {
  if (--r->cooldown > 0) return;
  int damage = r->info->damage;
  if (r->target->flags & FLAG_ARMOURED) damage /= 2;
  r->target->hull -= damage;
  r->cooldown = 20;
  r->think = prowl;
}

static void chase(World* w, Raider* r) {
  if (!r->target) {
    r->think = prowl;
    return;
  }
  r->x += r->target->x > r->x ? r->info->speed : -r->info->speed;
  if (fabsf(r->target->x - r->x) < 9) {
    r->cooldown = 14;
    r->think = ram;
  }
}

static void prowl(World* w, Raider* r) {
  if (r->cooldown > 0 && --r->cooldown > 0) return;
  r->target = w->trucks[roll(w, MAX_TRUCKS)];
  if (r->target) r->think = chase;
}

static void spawn_raider(World* w) {
  static int spawned;
  Raider* r = w->spare;
  if (!r) return;
  w->spare = r->next;
  r->info = &raider_info[++spawned % 7 == 0 ? 2 : roll(w, 2)];
  r->think = prowl;
  r->target = NULL;
  r->x = roll(w, ROAD_LENGTH);
  r->health = r->info->health;
  r->cooldown = 10;
  r->next = w->raiders;
  w->raiders = r;
}

static void run_raiders(World* w) {
  for (Raider** link = &w->raiders; *link;) {
    Raider* r = *link;
    if (r->health > 0) {
      r->think(w, r);
      link = &r->next;
      continue;
    }
    stats.kills++;
    *link = r->next;
    r->next = w->spare;
    w->spare = r;
  }
}

static void post_offer(World* w) {
  int open = 0;
  for (Contract* c = w->offers; c; c = c->next) open++;
  if (open >= 4) return;
  Contract* offer = calloc(1, sizeof *offer);
  offer->cargo = (Cargo)roll(w, 3);
  offer->reward = 2 * cargo_info[offer->cargo].price + roll(w, 10);
  offer->next = w->offers;
  w->offers = offer;
}

static void fire_event(World* w, Event event) {
  switch (event.kind) {
    case EVENT_RESTOCK: {
      int* stock = &w->depots[event.restock.depot].stock[roll(w, 3)];
      *stock = (*stock < 0 ? 0 : *stock) + event.restock.crates;
      Event* again = schedule(w, EVENT_RESTOCK, 150);
      again->restock.depot = (event.restock.depot + 1) % DEPOTS;
      again->restock.crates = 3;
      break;
    }
    case EVENT_AIRDROP: {
      Truck* t = w->trucks[event.airdrop.client];
      if (!t) break;
      t->fuel += event.airdrop.litres;
      say(t->client, "airdrop, fuel %d", t->fuel);
      break;
    }
    case EVENT_WEATHER:
      w->sky = event.sky;
      schedule(w, EVENT_WEATHER, 280)->sky = w->sky == SKY_CLEAR ? SKY_RAIN : SKY_CLEAR;
      break;
  }
}

static void run_events(World* w) {
  for (int i = 0; i < w->event_count;) {
    Event event = w->events[i];
    if (event.at > w->now) {
      i++;
      continue;
    }
    w->events[i] = w->events[--w->event_count];
    fire_event(w, event);
  }
}

static void service(World* w, Truck* t) {
  if (w->now >= t->boost_until) t->flags &= ~FLAG_BOOSTED;
  if (t->contract && w->now > t->contract->due) {
    t->cash -= tuning.late_fine;
    say(t->client, "fined, cash %d", t->cash);
    free(t->contract);
    t->contract = NULL;
  }
  if (t->hull <= 0) {
    stats.wrecks++;
    headline = "a truck is wrecked";
    t->hull = FULL_HULL;
    t->flags = 0;
    memset(t->load, 0, sizeof t->load);
  }
  if (w->now % 100 == 0) t->cash += 4;
}

static void join(World* w, uint32_t client) {
  Truck* t = calloc(1, sizeof *t);
  t->client = client;
  snprintf(t->name, sizeof t->name, "truck-%u", client);
  t->x = w->depots[client % DEPOTS].position;
  t->fuel = FUEL_TANK;
  t->hull = FULL_HULL;
  t->cash = 80;
  w->trucks[client] = t;
}

static void leave(World* w, Truck* t) {
  for (Raider* r = w->raiders; r; r = r->next) {
    if (r->target == t) r->target = NULL;
  }
  w->trucks[t->client] = NULL;
  free(t->contract);
  free(t);
}

static void press(World* w, Truck* t, const uint8_t* keys) {
  drive(w, t, keys[0] % 3 - 1);
  if (keys[1] < 40) {
    shoot(w, t);
  } else if (keys[1] < 50) {
    buy(w, t, (Cargo)(keys[2] % 3));
  } else if (keys[1] < 70) {
    deliver(w, t);
  } else if (keys[1] < 74) {
    call_airdrop(w, t);
  } else if (keys[1] < 78) {
    t->flags |= FLAG_BOOSTED;
    t->boost_until = w->now + boost_steps;
  }
}

static void step(void* state, uint64_t number, const tickrec_action* actions, size_t count) {
  World* w = state;
  w->now = number;
  for (size_t i = 0; i < count; i++) {
    Truck* t = w->trucks[actions[i].client];
    if (actions[i].kind == TICKREC_ACTION_JOIN) join(w, actions[i].client);
    if (actions[i].kind == TICKREC_ACTION_LEAVE) leave(w, t);
    if (actions[i].kind == TICKREC_ACTION_INPUT) press(w, t, actions[i].data);
  }
  if (--wave_timer == 0) {
    spawn_raider(w);
    wave_timer = 40 + roll(w, 30);
  }
  run_raiders(w);
  run_events(w);
  if (number % 70 == 0) post_offer(w);
  for (int i = 0; i < MAX_TRUCKS; i++) {
    Truck* t = w->trucks[i];
    if (!t) continue;
    service(w, t);
    if (number % 15 == 0) say(t->client, "%s at %d, hull %d", t->name, (int)t->x, t->hull);
  }
  if (number % 400 == 0) say(0, "%s: %d kills", headline, stats.kills);
}

static void* create(uint64_t seed, const char* config, size_t config_size) {
  World* w = calloc(1, sizeof *w);
  w->random = seed * 977 + 5;
  for (int d = 0; d < DEPOTS; d++) {
    w->depots[d].position = 30 + 60 * d;
    for (int c = 0; c < NUM_CARGO; c++) w->depots[d].stock[c] = 5;
  }
  for (int i = 0; i < MAX_RAIDERS; i++) {
    w->pool[i].next = w->spare;
    w->spare = &w->pool[i];
  }
  w->potholes = calloc(ROAD_LENGTH, 1);
  for (int i = 0; i < 12; i++) w->potholes[roll(w, ROAD_LENGTH)] = 1;
  schedule(w, EVENT_RESTOCK, 100)->restock.crates = 2;
  schedule(w, EVENT_WEATHER, 200)->sky = SKY_DUST;
  return w;
}

static uint64_t heap_bytes(const char* config, size_t config_size) { return 1 << 20; }

const tickrec_game tickrec_game_definition = {
    .interface_version = TICKREC_GAME_INTERFACE,
    .name = "convoy",
    .steps_per_second = 30,
    .heap_bytes = heap_bytes,
    .create = create,
    .step = step,
};
