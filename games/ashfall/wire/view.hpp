#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "wire/geometry.hpp"

// What passes between a player and the game: an Input in, and a View out, on every step.
// Both are sent as they lie in memory (little-endian, no padding).
namespace ashfall {

constexpr int kStepsPerSecond = 30;
constexpr int kSeats = 64;
constexpr int kViewWidth = 64;  // In cells.
constexpr int kViewHeight = 48;
constexpr int kSpriteUnitsPerCell = 32;
constexpr int kMaxSprites = 100;  // Keeps a view within one Ethernet frame.
constexpr size_t kMaxChatBytes = 200;

// The first byte of every message that the game sends.
enum class MessageKind : uint8_t { kView = 1, kChat = 2 };

struct Input {
  int8_t throttle = 0;  // -127 is full reverse.
  int8_t steer = 0;     // -127 is hard left.
  uint8_t aim = 0;      // A packed angle.
  uint8_t fire = 0;

  std::string_view bytes() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }
};

enum class SpriteKind : uint8_t {
  kCrawler = 1,
  kSpitter,
  kWarden,
  kSapper,
  kVehicle,
  kShell,
  kAcid,
  kBeacon,
};

struct Sprite {
  uint16_t id = 0;  // The enemy's slot or the vehicle's seat.
  uint16_t x = 0;   // In sprite units from the view's corner.
  uint16_t y = 0;
  SpriteKind kind{};
  uint8_t heading = 0;
  uint8_t health_percent = 0;
  uint8_t hit_by_you = 0;

  Vec2 position() const { return Vec2{float(x), float(y)} * (1.0F / kSpriteUnitsPerCell); }
  bool is_enemy() const { return kind <= SpriteKind::kSapper; }
};

enum class WreckCause : uint8_t { kNone, kEnemies, kLimpet };

// All that one player can see. Goals, shields, timers and the routes stay on the server.
struct View {
  MessageKind kind = MessageKind::kView;
  uint8_t storm = 0;
  WreckCause wrecked_by = WreckCause::kNone;
  uint8_t compass = 0;  // The way to the player's next beacon, as a packed angle.
  uint32_t step = 0;
  int16_t left = 0;  // The cell at the view's corner.
  int16_t top = 0;
  uint16_t score = 0;
  uint16_t limpet_fuse_steps = 0;  // The warning on the dashboard; 0 if there is no limpet.
  uint8_t aim = 0;
  uint8_t next_beacon = 0;
  uint16_t sprite_count = 0;
  uint32_t client = 0;                            // Whose view this is.
  std::array<uint64_t, kViewHeight> rock_rows{};  // Bit x of row y is set where there is rock.
  std::array<Sprite, kMaxSprites> sprites{};      // The first is the player's own vehicle.

  // Unused sprites are not sent.
  size_t wire_bytes() const { return offsetof(View, sprites) + sprite_count * sizeof(Sprite); }
  bool rock_at(int x, int y) const {
    return x >= 0 && x < kViewWidth && y >= 0 && y < kViewHeight && (rock_rows[y] >> x & 1) != 0;
  }
};

// Nothing, if the message is not a whole view.
inline std::optional<View> read_view(std::string_view message) {
  View view;
  std::copy_n(message.data(), std::min(message.size(), sizeof view),
              reinterpret_cast<char*>(&view));
  const bool whole = view.sprite_count > 0 && view.sprite_count <= kMaxSprites &&
                     view.wire_bytes() == message.size();
  return view.kind == MessageKind::kView && whole ? std::optional(view) : std::nullopt;
}

}  // namespace ashfall
