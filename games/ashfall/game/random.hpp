#pragma once

#include <cstdint>

namespace ashfall {

// SplitMix64's finisher: every bit of the result depends on every bit of `value`.
constexpr uint64_t scramble(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

// A seeded generator whose whole state is one number in the world.
struct Random {
  uint64_t state = 0;

  uint64_t next() { return scramble(state += 0x9e3779b97f4a7c15); }
  uint32_t below(uint32_t bound) { return next() % bound; }
  uint32_t between(uint32_t low, uint32_t high) { return low + below(high - low + 1); }
  // From -1 to 1.
  float signed_unit() { return float(next() >> 40) / (1 << 23) - 1; }
};

}  // namespace ashfall
