#pragma once

#include <cmath>
#include <cstdint>
#include <numbers>

namespace ashfall {

constexpr float kFullTurn = 2 * std::numbers::pi_v<float>;

// A place or a movement, in cells. y points down the screen.
struct Vec2 {
  float x = 0;
  float y = 0;

  friend Vec2 operator+(Vec2 a, Vec2 b) { return {a.x + b.x, a.y + b.y}; }
  friend Vec2 operator-(Vec2 a, Vec2 b) { return {a.x - b.x, a.y - b.y}; }
  friend Vec2 operator*(Vec2 a, float factor) { return {a.x * factor, a.y * factor}; }
};

inline float length(Vec2 v) { return std::sqrt(v.x * v.x + v.y * v.y); }
inline float distance(Vec2 a, Vec2 b) { return length(a - b); }
inline Vec2 direction(float angle) { return {std::cos(angle), std::sin(angle)}; }
inline float angle_of(Vec2 v) { return std::atan2(v.y, v.x); }

// The same angle, within half a turn of zero.
inline float wrap_angle(float angle) {
  return angle - kFullTurn * std::floor(angle / kFullTurn + 0.5F);
}

// Angles cross the wire in 256ths of a turn.
inline uint8_t pack_angle(float angle) {
  return static_cast<uint8_t>(static_cast<int>(std::floor(angle / kFullTurn * 256 + 0.5F)));
}
inline float unpack_angle(uint8_t packed) { return packed * (kFullTurn / 256); }

}  // namespace ashfall
