// The logical state and the bugs, for the plain build only.
static double id_of(const std::weak_ptr<Creep>& creep) {
  return creep.expired() ? 0 : creep.lock()->id;
}

static void put_creep(const Creep& c) {
  put_text(c.kind().c_str());
  PUT(c.id, c.at, c.health, c.full_health, c.last_hit_by.value_or(99));
  if (auto* burning = std::get_if<Burning>(&c.status)) PUT(1, burning->steps, burning->heat);
  if (auto* chilled = std::get_if<Chilled>(&c.status)) PUT(2, chilled->steps);
  if (auto* runner = dynamic_cast<const Runner*>(&c)) PUT(runner->strides);
  if (auto* brute = dynamic_cast<const Brute*>(&c)) PUT(brute->plates);
  if (auto* shaman = dynamic_cast<const Shaman*>(&c)) PUT(shaman->mana, id_of(shaman->patient));
}

static void put_state(void* state) {
  const Siege& s = *static_cast<Siege*>(state);
  std::mt19937 dice = s.dice;
  part("world"), PUT(dice(), s.now, s.gate, s.wave, WHICH(s.phase, kCalm, kAssault, kLastPush));
  for (float depth : s.mud) PUT(depth);
  part("lords");
  for (auto& [client, lord] : s.lords) {
    PUT(client, lord.gold, lord.cursor), put_text(lord.title.c_str());
    for (auto& kind : lord.slain_kinds) put_text(kind.c_str());
    for (auto& t : lord.towers)
      put_text(t->spec->name), PUT(t->place, t->level, t->reload, id_of(t->aim));
  }
  part("creeps");
  for (auto& creep : s.creeps) put_creep(*creep);
  part("timers");
  for (auto& [due, timer] : s.timers) {
    int captures[2];  // Each lambda starts with two ints, which libstdc++ keeps in place.
    memcpy(captures, &timer.fire, sizeof captures);
    PUT(due, captures[0], captures[1]), put_text(timer.label.c_str());
  }
  part("records");
  for (auto& [kind, n] : std::map<std::string, int>(s.tally.begin(), s.tally.end()))
    put_text(kind.c_str()), PUT(n);
  for (auto& line : s.chronicle) put_text(line.c_str());
  part("globals"), PUT(g_next_id);
  for (int size : g_wave_sizes) PUT(size);
  part("?tuning"), PUT(g_tuning.chill, g_tuning.reload_steps, g_tuning.income);
  for (auto& [kind, gold] : kBounties) PUT(gold);
  part("?expired-pointers");
  const std::weak_ptr<Creep> none;
  for (auto& [client, lord] : s.lords) {
    for (auto& t : lord.towers) PUT(none.owner_before(t->aim));
  }
}

static void find_bugs_in_state(void* state) {
  static std::map<uint32_t, int> before;
  const Siege& s = *static_cast<Siege*>(state);
  for (auto& [client, lord] : s.lords) {
    if (lord.gold < 0 && lord.gold < before[client]) bug("overdraft");
    before[client] = lord.gold;
  }
  if (s.gate > 500) bug("gate");
}

static void find_bugs_in_message(const char* text) {
  int percent;
  if (sscanf(text, "healed %*d to %d", &percent) == 1 && percent > 100) bug("overheal");
}
