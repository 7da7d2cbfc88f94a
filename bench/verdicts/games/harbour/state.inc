// The logical state and the bugs, for the plain build only.
static void put_tug(const Tug& tug) { PUT(tug.berth, tug.coal, tug.knots); }

static void put_state(void* state) {
  Harbour& h = *static_cast<Harbour*>(state);
  part("world"), PUT(h.dice >> 32, (uint32_t)h.dice, h.now, WHICH(h.tide, kEbb, kSlack, kFlood));
  PUT(h.takings, h.sailings[kEbb], h.sailings[kSlack], h.sailings[kFlood]);
  part("quay");
  for (Crate& c : h.quay)
    PUT(c.owner, WHICH((int)c.goods, (int)Goods::kTimber, (int)Goods::kSalt, (int)Goods::kWool),
        c.worth);
  part("berths");
  for (auto& [place, b] : std::map<int, Berth>(h.berths.begin(), h.berths.end()))
    PUT(place, b.silt, b.calls), put_text(b.last_ship.c_str());
  part("firms");
  for (auto& [client, f] : std::map<uint32_t, Firm>(h.firms.begin(), h.firms.end())) {
    PUT(client, f.purse, f.shipped);
    for (auto pay : f.receipts) PUT(pay);
  }
  part("ships");
  for (auto& s : h.ships) {
    put_text(s->tariff->name), PUT(s->berth, s->patience, s->aboard);
    if (auto* collier = dynamic_cast<Collier*>(s.get())) PUT(collier->soot);
  }
  part("gulls");
  for (Gull* g : h.gulls)
    PUT(g->height, g->hunger,
        WHICH((int)g->mood, (int)Mood::kCircling, (int)Mood::kDiving, (int)Mood::kFed));
  part("tugs");
  for (int i = 0; i < 6; ++i) h.tugs.used[i] ? put_tug(h.tugs[i]) : put_text("spare");
  part("ledger");
  for (int i = 0; i < h.ledger.size; ++i) PUT(h.ledger.items[i].day, h.ledger.items[i].takings);
  part("chores");
  for (auto& [due, chore] : h.chores) {
    int captures[2];  // Each lambda starts with two ints, which libstdc++ keeps in place.
    memcpy(captures, &chore, sizeof captures);
    PUT(due, captures[0], captures[1]);
  }
  part("?spare-slots");
  for (int i = 0; i < 6; ++i) put_tug(h.tugs[i]);
}

static void find_bugs_in_state(void* state) {}

static void find_bugs_in_message(const char* text) {
  int purse;
  if (sscanf(text, "repaid, purse %d", &purse) == 1 && purse < 0) bug("ruin");
}
