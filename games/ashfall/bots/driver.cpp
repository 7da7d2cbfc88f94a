#include "bots/driver.hpp"

#include <algorithm>
#include <span>

namespace ashfall {
namespace {

constexpr float kGunRangeCells = 15;
constexpr uint32_t kStuckSteps = 2 * kStepsPerSecond;
constexpr uint32_t kReverseSteps = kStepsPerSecond / 2;
constexpr int8_t kFullThrottle = 127;
constexpr int8_t kFightingThrottle = 64;

bool clear_shot(const View& view, Vec2 from, Vec2 to) {
  const float cells = distance(from, to);
  if (cells > kGunRangeCells) return false;
  for (int along = 1; along < int(cells); ++along) {
    const Vec2 place = from + (to - from) * (float(along) / cells);
    if (view.rock_at(int(place.x), int(place.y))) return false;
  }
  return true;
}

}  // namespace

Input Driver::play(const View& view) {
  const Sprite& own = view.sprites[0];
  const float off_course = wrap_angle(unpack_angle(view.compass) - unpack_angle(own.heading));
  Input input{.throttle = std::abs(off_course) < 1 ? kFullThrottle : kFightingThrottle,
              .steer = int8_t(std::clamp(off_course * 250, -127.0F, 127.0F)),
              .aim = own.heading};
  notice_if_stuck(view);
  if (const Sprite* target = pick_target(view)) {
    input.throttle = kFightingThrottle;
    input.aim = pack_angle(angle_of(target->position() - own.position()));
    input.fire = 1;
  }
  if (view.step < reverses_until_) {
    input.throttle = -kFullThrottle;
    input.fire = 1;
  }
  return input;
}

const Sprite* Driver::pick_target(const View& view) {
  const Vec2 own = view.sprites[0].position();
  const Sprite* nearest = nullptr;
  for (const Sprite& sprite : std::span(view.sprites).first(view.sprite_count)) {
    if (!sprite.is_enemy() || !clear_shot(view, own, sprite.position())) continue;
    if (sprite.id == target_) return &sprite;
    if (nearest == nullptr || distance(sprite.position(), own) < distance(nearest->position(), own))
      nearest = &sprite;
  }
  target_ = nearest != nullptr ? nearest->id : -1;
  return nearest;
}

void Driver::notice_if_stuck(const View& view) {
  const Vec2 place = view.sprites[0].position() + Vec2{float(view.left), float(view.top)};
  if (distance(place, last_place_) > 2) {
    last_place_ = place;
    last_moved_at_ = view.step;
  } else if (view.step > last_moved_at_ + kStuckSteps) {
    last_moved_at_ = view.step;
    reverses_until_ = view.step + kReverseSteps;
  }
}

}  // namespace ashfall
