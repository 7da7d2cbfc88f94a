#include "bots/tester.hpp"

#include <span>

namespace ashfall {

// Twice as long as any shield lasts. A streak's pauses are shorter than the rest between two
// shields, so it cannot span both.
constexpr uint32_t kPatienceSteps = 3 * kStepsPerSecond;
constexpr uint32_t kLongestPauseSteps = kStepsPerSecond;

std::optional<Complaint> Tester::watch(const View& view) {
  if (blew_up_unwarned(view)) return kNoWarning;
  if (shots_do_nothing(view)) return kNoDamage;
  return std::nullopt;
}

bool Tester::shots_do_nothing(const View& view) {
  std::erase_if(streaks_, [&](const auto& entry) {
    return view.step > entry.second.last_step + kLongestPauseSteps;
  });
  for (const Sprite& sprite : std::span(view.sprites).first(view.sprite_count)) {
    if (sprite.hit_by_you == 0) continue;
    const Streak fresh{sprite.health_percent, view.step, view.step};
    Streak& streak = streaks_.try_emplace(sprite.id, fresh).first->second;
    if (streak.health_percent != sprite.health_percent) streak = fresh;
    streak.last_step = view.step;
    if (streak.last_step - streak.first_step >= kPatienceSteps) return true;
  }
  return false;
}

bool Tester::blew_up_unwarned(const View& view) {
  const bool unwarned = view.wrecked_by == WreckCause::kLimpet && view.step == unwarned_at_ + 1;
  if (view.wrecked_by == WreckCause::kNone && view.limpet_fuse_steps == 0) unwarned_at_ = view.step;
  return unwarned;
}

}  // namespace ashfall
