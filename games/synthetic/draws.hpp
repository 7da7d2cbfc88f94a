#pragma once

#include <cmath>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace tickrec::synthetic {

// Folds `value` into `state`, so that every bit of each affects every bit of the result.
constexpr uint64_t mix(uint64_t state, uint64_t value) {
  uint64_t x = (state + 0x9e3779b97f4a7c15) ^ (value * 0xd6e8feb86659fd93);
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

constexpr uint64_t mix(uint64_t state, std::string_view bytes) {
  for (const char byte : bytes) state = (state ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
  return mix(state, bytes.size());
}

// Seeded random choices, the same with any standard library. Each purpose has a stream of its own,
// so one choice never shifts another:  Draws(seed, "press", number).below(players).
class Draws {
 public:
  template <typename... Keys>
  explicit constexpr Draws(uint64_t seed, const Keys&... keys) : stream_(seed) {
    ((stream_ = mix(stream_, keys)), ...);
  }

  uint64_t next() { return mix(stream_, ++drawn_); }
  uint64_t below(uint64_t limit) { return next() % limit; }
  // From 0 up to, but never, 1.
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  bool percent(double chance) { return fraction() * 100 < chance; }
  double exponential(double mean) { return -mean * std::log1p(-fraction()); }

  std::string bytes(size_t size) {
    std::string drawn;
    while (drawn.size() < size) {
      const uint64_t word = next();
      drawn.append(reinterpret_cast<const char*>(&word), sizeof word);
    }
    drawn.resize(size);
    return drawn;
  }

  // `count` of `items` (all, if there are fewer), in a random order.
  template <typename T>
  std::vector<T> some(std::vector<T> items, size_t count) {
    size_t taken = 0;
    for (; taken < count && taken < items.size(); ++taken) {
      std::swap(items[taken], items[taken + below(items.size() - taken)]);
    }
    items.resize(taken);
    return items;
  }

 private:
  uint64_t stream_;
  uint64_t drawn_ = 0;
};

}  // namespace tickrec::synthetic
