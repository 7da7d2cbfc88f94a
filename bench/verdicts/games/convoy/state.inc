/* The logical state and the bugs, for the plain build only. */
#define CARGOES CARGO_ORE, CARGO_GRAIN, CARGO_GLASS
#define SKIES SKY_CLEAR, SKY_RAIN, SKY_DUST

static void put_cargoes(const int* counts) {
  PUT(counts[CARGO_ORE], counts[CARGO_GRAIN], counts[CARGO_GLASS]);
}

static void put_contracts(const Contract* c) {
  for (; c; c = c->next) PUT(WHICH(c->cargo, CARGOES), c->reward, c->due);
  PUT(-1);
}

static void put_raider(const World* w, const Raider* r) {
  put_text(r->info ? r->info->name : "");
  PUT(r->think == prowl, r->think == chase, r->think == ram, r->x, r->health, r->cooldown);
}

static void put_event(const Event* e) {
  PUT(WHICH(e->kind, EVENT_RESTOCK, EVENT_AIRDROP, EVENT_WEATHER), e->at);
  if (e->kind == EVENT_RESTOCK) PUT(e->restock.depot, e->restock.crates);
  if (e->kind == EVENT_AIRDROP) PUT(e->airdrop.client, e->airdrop.litres);
  if (e->kind == EVENT_WEATHER) PUT(WHICH(e->sky, SKIES));
}

static void put_state(void* state) {
  const World* w = state;
  part("world"), PUT(w->random >> 32, (uint32_t)w->random, w->now, WHICH(w->sky, SKIES));
  for (int i = 0; i < 240; i++) PUT(w->potholes[i]);
  put_contracts(w->offers);
  part("trucks");
  for (int i = 0; i < 8; i++) {
    const Truck* t = w->trucks[i];
    if (!t) continue;
    PUT(i, t->client, t->x, t->fuel, t->hull, t->cash, t->boost_until);
    PUT(!(t->flags & FLAG_ARMOURED), !(t->flags & FLAG_BOOSTED));
    put_text(t->name), put_cargoes(t->load), put_contracts(t->contract);
  }
  part("depots");
  for (int d = 0; d < 4; d++)
    PUT(w->depots[d].position, w->depots[d].visits), put_cargoes(w->depots[d].stock);
  part("raiders");
  for (const Raider* r = w->raiders; r; r = r->next)
    put_raider(w, r), PUT(r->target ? r->target->client : 0);
  part("events");
  for (int i = 0; i < w->event_count; i++) put_event(&w->events[i]);
  part("globals"), PUT(stats.kills, stats.wrecks, stats.deliveries, stats.turnover, wave_timer);
  put_text(headline), PUT(spawned_in_plain ? *spawned_in_plain : 0);
  part("?tuning"), PUT(tuning.truck_speed, tuning.gun_range, tuning.gun_damage, tuning.late_fine);
  part("?flag-numbers");
  for (int i = 0; i < 8; i++) PUT(w->trucks[i] ? w->trucks[i]->flags : 0);
  part("?spare-slots"), PUT(w->event_capacity);
  for (const Raider* r = w->spare; r; r = r->next) put_raider(w, r), PUT(r - w->pool, !r->target);
  for (int i = w->event_count; i < w->event_capacity; i++) put_event(&w->events[i]);
}

static void find_bugs_in_state(void* state) {}

static void find_bugs_in_message(const char* text) {
  int value;
  if (sscanf(text, "airdrop, fuel %d", &value) == 1 && value > 600) bug("overfuel");
  if (sscanf(text, "fined, cash %d", &value) == 1 && value < 0) bug("debt");
  if (sscanf(text, "bought %*s stock %d", &value) == 1 && value < 0) bug("oversold");
}
