#pragma once

#include <cstring>
#include <random>
#include <span>

#include "sdk/capture/mapping.hpp"

namespace tickrec::capture {

// Stands in for a game in tests: each step writes in one of several patterns, drawn at random.
class TestWriter {
 public:
  TestWriter(std::span<char> world, uint64_t seed) : world_(world), random_(seed) {}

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
        ++world_.back();
        return scatter(below(8));
    }
  }

  void scatter(size_t writes) {
    for (size_t count = 0; count < writes; ++count) ++world_[below(world_.size())];
  }
  size_t below(size_t limit) { return random_() % limit; }

 private:
  size_t pages() const { return world_.size() / kPageBytes; }

  void fill(size_t at, size_t size) {
    std::memset(&world_[at], static_cast<int>(below(3)), std::min(size, world_.size() - at));
  }

  void rewrite_unchanged() {
    for (size_t page = 0; page < pages(); ++page) {
      volatile char& byte = world_[page * kPageBytes];
      byte = +byte;
    }
  }

  std::span<char> world_;
  std::mt19937_64 random_;
};

}  // namespace tickrec::capture
