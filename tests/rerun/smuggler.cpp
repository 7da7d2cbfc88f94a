// A game that keeps no plain pointer to its crates. Its config chooses what it keeps instead, and
// each macro that CMakeLists.txt defines makes one patch of it. Patches act 150 steps into each
// 200.
#include <sys/mman.h>

#include <array>
#include <map>
#include <vector>

#include "tickrec/game.hpp"

namespace smuggler {

struct Crate {
#ifdef SWAPPED_FIELDS
  int seals = 7;
  int bottles = 100;
#else
  int bottles = 100;
  int seals = 7;
#endif
  std::map<int, int> papers{{1, 1}};  // Its node points back to it.
};

// Its crate is in the patch's own making too, where a hand-over leaves it.
struct Depot {
  uint64_t scrambled = ~reinterpret_cast<uint64_t>(new Crate);
} depot;

struct World {
  World(uint64_t, std::string_view config) : way(config) {
    for (uint64_t& handle : handles) handle = hide(new Crate);
    if (way == "mapped") {
      void* page = mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      handles[0] = hide(new (page) Crate[2]);
      handles[1] = hide(find(handles[0]) + 1);
    }
    if (way == "stale") {
      for (const uint64_t handle : handles) scratch.push_back(find(handle));
      scratch.clear();
    }
  }

  uint64_t hide(Crate* crate) const {
    const auto address = reinterpret_cast<uint64_t>(crate);
    return way == "offset" ? address - reinterpret_cast<uint64_t>(this) : ~address;
  }
  Crate* find(uint64_t handle) const {
    return reinterpret_cast<Crate*>(way == "offset" ? handle + reinterpret_cast<uint64_t>(this)
                                                    : ~handle);
  }

  void step(uint64_t number, tickrec::Actions) {
    if (way == "litter") return litter(number);
    const uint64_t beat = number % 200;
    if (beat == 120) {
      delete find(handles[2]);
      handles[2] = hide(new Crate);
    }
    if (beat == 130) seals_seen += find(handles[0])->seals;
#ifdef SWAPPED_CRATES
    if (beat == 150) --find(handles[1])->bottles;
#else
    if (beat == 150) --find(handles[0])->bottles;
#endif
#ifdef BLIP
    if (beat == 150 || beat == 160) find(handles[2])->papers[1] ^= 2;
#endif
#ifdef DEPOT
    if (beat == 150) ++reinterpret_cast<Crate*>(~depot.scrambled)->bottles;
#endif
#ifndef NO_LEAK
    if (beat == 170) leak(1);
#endif
#ifdef OTHER_LEAK
    if (beat == 170) leak(2);
#endif
  }

  // It only leaks: several blocks a step, into the holes that its notes leave.
  void litter(uint64_t number) {
#if defined(DRAFTS) || defined(OTHER_LITTER)
    const std::vector<char> draft(40 + number % 300);
    asm volatile("" : : "r"(draft.data()) : "memory");
#endif
    for (int i = 0; i < 3; ++i) {
      Crate* volatile crate = new Crate;
      crate->bottles = static_cast<int>(number) + i;
#ifdef OTHER_LITTER
      if (number == 150 && i == 1) ++crate->seals;
#endif
    }
    notes[number % notes.size()] = std::string(20 + number % 90, '-');
  }

  static void leak(int value) { *static_cast<volatile int*>(new int) = value; }

  std::string way;
  std::array<uint64_t, 3> handles{};
  std::vector<Crate*> scratch;
  std::array<std::string, 13> notes;
  int seals_seen = 0;
};

}  // namespace smuggler

TICKREC_GAME(smuggler::World, "smuggler", 30);
