#pragma once

#include <chrono>
#include <cstring>
#include <random>
#include <span>
#include <thread>

#include "game/runtime/cards.hpp"
#include "sdk/capture/mapping.hpp"

namespace tickrec::capture {

// Stands in for a game in tests: each step writes in one of several patterns, drawn at random.
// It marks its writes as a game does, now and then by saying that it cannot.
class TestWriter {
 public:
  TestWriter(std::span<char> world, uint64_t seed) : world_(world), random_(seed) {
    game::cards::map_table();
  }

  void step() {
    switch (below(12)) {
      case 0:
        return;
      case 1:
        return scatter(pages());
      case 2:
        return fill(0, world_.size());
      case 3:
        return rewrite_unchanged();
      case 4:
        return scatter(below(500));
      case 5:
      case 6:
        return fill(below(world_.size()), below(8 * kPageBytes));
      default:
        fill(0, 40 * kPageBytes);  // The same pages each time.
        ++marked(world_.size() - 1, 1)[0];
        return scatter(below(8));
    }
  }

  void scatter(size_t writes) {
    for (size_t count = 0; count < writes; ++count) ++marked(below(world_.size()), 1)[0];
  }
  size_t below(size_t limit) { return random_() % limit; }

  // So briefly that the next step often interrupts a copy. On a slow machine, it always does.
  void idle() { std::this_thread::sleep_for(std::chrono::microseconds(below(200))); }

 private:
  size_t pages() const { return world_.size() / kPageBytes; }

  // A mark may be up to a card before the write.
  char* marked(size_t at, size_t size) {
    const uint64_t address = reinterpret_cast<uint64_t>(&world_[at]);
    if (size > 1 && below(50) == 0) {
      game::cards::mark_unseen();
    } else {
      game::cards::mark(size == 1 ? address - below(game::cards::kCardBytes) : address, size);
    }
    return &world_[at];
  }

  void fill(size_t at, size_t size) {
    size = std::min(size, world_.size() - at);
    std::memset(marked(at, size), static_cast<int>(below(3)), size);
  }

  void rewrite_unchanged() {
    for (size_t page = 0; page < pages(); ++page) {
      volatile char& byte = *marked(page * kPageBytes, 1);
      byte = +byte;
    }
  }

  std::span<char> world_;
  std::mt19937_64 random_;
};

}  // namespace tickrec::capture
