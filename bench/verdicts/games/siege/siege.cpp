// Lords build towers along a lane to hold a gate. Only the gate and the lords' gold are described.
#include <algorithm>
#include <array>
#include <cmath>
#include <cstdio>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <tickrec/game.hpp>
#include <unordered_map>
#include <variant>
#include <vector>

constexpr float kLaneLength = 120;
constexpr int kGateStrength = 500;
constexpr int kRepairCost = 6;
constexpr int kWaveSteps = 110;
constexpr size_t kTowersEach = 3;

enum class Element { kStone, kFire, kFrost };
enum Phase { kCalm, kAssault, kLastPush, kPhaseCount };

struct TowerSpec {
  const char* name;
  Element element;
  int cost;
  int damage;
  float range;
};
const TowerSpec kTowers[] = {
    {"sling", Element::kStone, 20, 5, 14.F},
    {"brazier", Element::kFire, 35, 3, 9.F},
    {"icicle", Element::kFrost, 30, 2, 11.F},
};
const std::map<std::string, int> kBounties = {{"runner", 4}, {"brute", 11}, {"shaman", 8}};

struct Tuning {
  float chill = 0.5F;
  int reload_steps = 16;
  int income = 3;
};
Tuning g_tuning;
int g_next_id = 1;
std::vector<int> g_wave_sizes;

struct Burning {
  int steps;
  int heat;
};
struct Chilled {
  int steps;
};
using Status = std::variant<std::monostate, Burning, Chilled>;

struct Siege;

class Creep {
 public:
  explicit Creep(int strength) : health(strength), full_health(strength) {}
  virtual ~Creep() = default;
  virtual std::string kind() const = 0;
  virtual float pace() = 0;
  virtual void hurt(int damage) { health -= damage; }
  virtual void act(Siege& /*siege*/) {}

  int id = g_next_id++;
  float at = 0;
  int health;
  int full_health;
  Status status;
  std::optional<uint32_t> last_hit_by;
};

class Runner : public Creep {
 public:
  Runner() : Creep(30) {}
  std::string kind() const override { return "runner"; }
  float pace() override { return ++strides % 40 < 10 ? 0.9F : 0.5F; }
  int strides = 0;
};

class Brute : public Creep {
 public:
  Brute() : Creep(110) {}
  std::string kind() const override { return "brute"; }
  float pace() override { return 0.25F; }
  void hurt(int damage) override {
    if (plates > 0) {
      --plates;
      return;
    }
    Creep::hurt(damage);
  }
  int plates = 4;
};

class Shaman : public Creep {
 public:
  Shaman() : Creep(50) {}
  std::string kind() const override { return "shaman"; }
  float pace() override { return 0.35F; }
  void act(Siege& siege) override;
  int mana = 0;
  std::weak_ptr<Creep> patient;
};

struct Tower {
  const TowerSpec* spec;
  float place;
  int level = 1;
  int reload = 0;
  std::weak_ptr<Creep> aim;
};

struct Lord {
  int gold = 60;
  std::string title;
  float cursor = 60;
  std::vector<std::unique_ptr<Tower>> towers;
  std::set<std::string> slain_kinds;
};
TICKREC_DESCRIBE(Lord, gold);

struct Timer {
  std::string label;
  std::function<void(Siege&)> fire;
};

struct Siege {
  static uint64_t heap_bytes(std::string_view /*config*/) { return 2 << 20; }

  Siege(uint64_t seed, std::string_view /*config*/) : dice(seed) {
    for (int i = 0; i < 6; ++i) g_wave_sizes.push_back(2 + i / 2);
    for (float& depth : mud) depth = 0.05F * roll(4);
    chronicle.emplace_back("the siege begins");
  }

  int roll(int sides) { return static_cast<int>(dice() % sides); }

  void after(int steps, std::string label, std::function<void(Siege&)> fire) {
    timers.emplace(now + steps, Timer{std::move(label), std::move(fire)});
  }

  void remember(const std::string& line) {
    chronicle.push_back(line);
    if (chronicle.size() > 8) chronicle.pop_front();
  }

  void build(Lord& lord, const TowerSpec& spec) {
    if (lord.gold < spec.cost || lord.towers.size() >= kTowersEach) return;
    lord.gold -= spec.cost;
    lord.towers.push_back(std::make_unique<Tower>(Tower{&spec, lord.cursor}));
    remember(lord.title + " builds a " + spec.name);
  }

  void upgrade(Lord& lord, size_t which) {
    if (which >= lord.towers.size()) return;
    Tower& tower = *lord.towers[which];
    if (tower.level >= 3 || lord.gold < 25) return;
    lord.gold -= 25 + (tower.level - 1) * 2;
    ++tower.level;
  }

  void sell(uint32_t client, Lord& lord) {
    if (lord.towers.empty()) return;
    const int refund = lord.towers.front()->spec->cost / 2;
    lord.towers.erase(lord.towers.begin());
    after(25, "refund", [client, refund](Siege& siege) { siege.lords.at(client).gold += refund; });
  }

  void repair(uint32_t client, Lord& lord) {
    if (lord.gold < kRepairCost || gate > kGateStrength - 40) return;
    lord.gold -= kRepairCost;
    const int planks = 20 + roll(15);
    after(30, "repair", [client, planks](Siege& siege) {
      siege.gate += planks;
      tickrec::send_message(client, "repaired");
    });
  }

  void command(uint32_t client, std::string_view keys) {
    Lord& lord = lords.at(client);
    const int button = static_cast<uint8_t>(keys[1]);
    const int choice = static_cast<uint8_t>(keys[2]) % 3;
    lord.cursor = std::clamp(lord.cursor + (static_cast<uint8_t>(keys[0]) % 3 - 1), 5.F, 115.F);
    if (button < 8) {
      build(lord, kTowers[choice]);
    } else if (button < 12) {
      upgrade(lord, choice);
    } else if (button < 14) {
      sell(client, lord);
    } else if (button < 20) {
      repair(client, lord);
    }
  }

  void send_wave() {
    const int size = g_wave_sizes[wave++ % g_wave_sizes.size()];
    phase = size > 3 ? kLastPush : kAssault;
    for (int i = 0; i < size; ++i) {
      const int pick = roll(10);
      after(1 + 9 * i, "spawn", [i, pick](Siege& siege) { siege.spawn(pick, 0.5F * i); });
    }
    tickrec::send_message(TICKREC_EVERY_CLIENT, "wave " + std::to_string(wave));
  }

  void spawn(int pick, float head_start) {
    if (pick < 6) {
      creeps.push_back(std::make_shared<Runner>());
    } else if (pick < 9) {
      creeps.push_back(std::make_shared<Brute>());
    } else {
      creeps.push_back(std::make_shared<Shaman>());
    }
    creeps.back()->at = head_start;
  }

  void operate(uint32_t client, Tower& tower) {
    if (tower.reload > 0 && --tower.reload > 0) return;
    const auto in_range = [&](const auto& c) {
      return std::abs(c->at - tower.place) <= tower.spec->range;
    };
    std::shared_ptr<Creep> victim = tower.aim.lock();
    if (!victim || !in_range(victim)) {
      const auto found = std::find_if(creeps.begin(), creeps.end(), in_range);
      if (found == creeps.end()) return;
      tower.aim = victim = *found;
    }
    victim->hurt(tower.spec->damage * tower.level);
    victim->last_hit_by = client;
    if (tower.spec->element == Element::kFire) victim->status = Burning{20, tower.level};
    if (tower.spec->element == Element::kFrost) victim->status = Chilled{25};
    tower.reload = g_tuning.reload_steps;
  }

  void advance(Creep& creep) {
    float pace = creep.pace() * (1 - mud[static_cast<size_t>(creep.at / 16)]);
    if (auto* burning = std::get_if<Burning>(&creep.status)) {
      if (burning->steps % 5 == 0) creep.health -= burning->heat;
      if (--burning->steps == 0) creep.status = {};
    } else if (auto* chilled = std::get_if<Chilled>(&creep.status)) {
      pace *= g_tuning.chill;
      if (--chilled->steps == 0) creep.status = {};
    }
    creep.at += pace;
    creep.act(*this);
  }

  bool settle(const Creep& creep) {
    if (creep.at >= kLaneLength) {
      gate = std::max(gate - 4 - creep.health / 10, 0);
      remember("a " + creep.kind() + " reaches the gate");
      return true;
    }
    if (creep.health > 0) return false;
    ++tally[creep.kind()];
    if (const auto killer = lords.find(creep.last_hit_by.value_or(0)); killer != lords.end()) {
      killer->second.gold += kBounties.at(creep.kind());
      killer->second.slain_kinds.insert(creep.kind());
    }
    return true;
  }

  void report() const {
    std::string line = "gate " + std::to_string(gate);
    for (const auto& creep : creeps) line += " " + std::to_string(static_cast<int>(creep->at));
    tickrec::send_message(TICKREC_EVERY_CLIENT, line);
  }

  void step(uint64_t number, tickrec::Actions actions) {
    now = number;
    for (const tickrec_action& action : actions) {
      if (action.kind == TICKREC_ACTION_JOIN) {
        lords[action.client].title = "Warden of the Marches " + std::to_string(action.client);
      }
      if (action.kind == TICKREC_ACTION_LEAVE) lords.erase(action.client);
      if (action.kind == TICKREC_ACTION_INPUT) command(action.client, tickrec::data_of(action));
    }
    while (!timers.empty() && timers.begin()->first <= now) {
      const Timer timer = std::move(timers.begin()->second);
      timers.erase(timers.begin());
      timer.fire(*this);
    }
    if (now % kWaveSteps == 0) send_wave();
    for (auto& [client, lord] : lords) {
      for (auto& tower : lord.towers) operate(client, *tower);
      if (now % 30 == 0) lord.gold += g_tuning.income;
    }
    for (auto& creep : creeps) advance(*creep);
    creeps.remove_if([this](const auto& creep) { return settle(*creep); });
    if (creeps.empty()) phase = kCalm;
    if (phase == kLastPush && now % 6 == 0 && gate > 0) --gate;
    if (now % 20 == 0) report();
  }

  std::mt19937 dice;
  uint64_t now = 0;
  int gate = kGateStrength;
  unsigned wave = 0;
  Phase phase = kCalm;
  std::array<float, 8> mud{};
  std::map<uint32_t, Lord> lords;
  std::list<std::shared_ptr<Creep>> creeps;
  std::multimap<uint64_t, Timer> timers;
  std::unordered_map<std::string, int> tally;
  std::deque<std::string> chronicle;
};

void Shaman::act(Siege& siege) {
  if (++mana < 60) return;
  for (const auto& other : siege.creeps) {
    if (other.get() == this || other->health >= other->full_health - 3) continue;
    if (std::abs(other->at - at) > 10) continue;
    other->health += 10;
    patient = other;
    mana = 0;
    const int percent = 100 * other->health / other->full_health;
    tickrec::send_message(0,
                          "healed " + std::to_string(other->id) + " to " + std::to_string(percent));
    return;
  }
}

TICKREC_DESCRIBE(Siege, gate, lords);
TICKREC_GAME(Siege, "siege", 30);
