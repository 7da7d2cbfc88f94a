// A game with one bug: fighters[2] gets a shield in step 105, which passes zero in step 112 and
// then never wears off. Each macro that CMakeLists.txt defines makes one patch of it.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "tickrec/game.hpp"

namespace duel {

#ifdef STALLING
// Waits while FOLDER/gate is there, and then reads FOLDER/level. A re-run can see no gate.
void stall_and_load(const std::string& folder) {
  const std::string gate = folder + "/gate";
  for (const tickrec::OutsideWorld outside; access(gate.c_str(), F_OK) == 0;) usleep(10'000);
  std::string level(1 << 20, '\0');
  const int file = open((folder + "/level").c_str(), O_RDONLY);
  tickrec::send_message(1, std::to_string(read(file, level.data(), level.size())));
  close(file);
  if (level.starts_with("fatal")) std::abort();
}
#endif

struct Fighter {
  std::string name;
  int health = 1000;
  int shield_steps = 0;
};
TICKREC_DESCRIBE(Fighter, name, health, shield_steps);

struct Hit {
  int fighter;
  int damage;
};
TICKREC_DESCRIBE(Hit, fighter, damage);

TICKREC_OUTSIDE int steps_outside_the_world = 0;

// A room does not record what the game asks in an OutsideWorld scope.
int unrecorded_number() {
  const tickrec::OutsideWorld outside;
  return getpid();
}

struct World {
  static uint64_t heap_bytes(std::string_view) { return 1 << 20; }

  World(uint64_t, std::string_view config) : quirk(config) {
#ifdef GREETING
    tickrec::send_message(1, "welcome");
#endif
  }

  void step(uint64_t number, tickrec::Actions actions) {
    wear_shields();
    if (number == 105) fighters[2].shield_steps = 20;
    hits.clear();
    for (const tickrec_action& action : actions) strike(tickrec::data_of(action));
    if ((quirk == "nondeterministic" && number == 120) || quirk == "restless")
      luck = unrecorded_number();
    if (quirk == "leaky") luck = ++steps_outside_the_world;
#ifndef CALM
    if (quirk == "crash" && number == 170 && fighters[2].shield_steps < 0) std::abort();
#endif
    misbehave(number);
    tickrec::send_message(1, "step " + std::to_string(number));
  }

  void wear_shields() {
    for (Fighter& fighter : fighters) {
      if (fighter.shield_steps <= 0) continue;
      fighter.shield_steps -= 3;
#if defined(FIXED)
      fighter.shield_steps = std::max(fighter.shield_steps, 0);
#elif defined(WRONG_FIX)
      fighter.health -= 1;
#endif
    }
  }

  void strike([[maybe_unused]] std::string_view order) {
#ifndef PACIFIST
    if (!order.starts_with("hit ")) return;
#ifdef SHY
    if (fighters[2].shield_steps < 0 && fighters[1].health < 940) return;  // From step 130 on.
#endif
    const int target = order.back() - '0';
    hits.push_back({target, fighters.at(target).shield_steps != 0 ? 0 : 10});
    fighters[target].health -= hits.back().damage;
#endif
  }

  void misbehave(uint64_t number) {
    if (number != 150) return;
#if defined(TALKATIVE)
    tickrec::send_message(1, "hello");
#elif defined(CRASHING)
    std::raise(SIGSEGV);
#elif defined(QUITTING)
    std::exit(1);
#elif defined(LOOPING)
    for (volatile bool stuck = true; stuck;) continue;
#elif defined(STALLING)
    stall_and_load(quirk);
#elif defined(GREEDY)
    const void* memory =
        mmap(nullptr, 64ULL << 30, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory == MAP_FAILED) tickrec_fail("no memory");
#elif defined(PRYING)
    // The test puts the path of a file of its own in the config. open() would ask the recording.
    if (syscall(SYS_openat, AT_FDCWD, quirk.c_str(), O_RDONLY) >= 0) luck |= 1;
    if (syscall(SYS_openat, AT_FDCWD, (quirk + ".new").c_str(), O_WRONLY | O_CREAT, 0600) >= 0)
      luck |= 2;
    if (socket(AF_INET, SOCK_STREAM, 0) >= 0) luck |= 4;
    const tickrec::OutsideWorld outside;  // And so would getppid() and getenv().
    if (kill(getppid(), 0) == 0) luck |= 8;
    if (std::getenv("TICKREC_CONFIG") != nullptr) luck |= 16;
    luck |= 32;
#endif
  }

  void draw() const {
    for (size_t i = 0; i < fighters.size(); ++i) {
      tickrec::draw::circle(static_cast<float>(i), 0, static_cast<float>(fighters[i].health),
                            0xff0000ff, "fighters[" + std::to_string(i) + "]");
    }
  }

  std::string quirk;
  std::vector<Fighter> fighters = {{"ana"}, {"bo"}, {"cy"}, {"di"}};
  std::vector<Hit> hits;  // Of the last step.
  int luck = 0;
};
TICKREC_DESCRIBE(World, quirk, fighters, hits, luck);

}  // namespace duel

TICKREC_GAME(duel::World, "duel", 30);
