#pragma once

#include "wire/view.hpp"

namespace ashfall {

// Plays from views alone, as a person would: follows the compass, slows down to fight, keeps its
// gun on one enemy until that one is gone, and blasts its way out when it is stuck.
class Driver {
 public:
  Input play(const View& view);

 private:
  const Sprite* pick_target(const View& view);
  void notice_if_stuck(const View& view);

  int target_ = -1;
  Vec2 last_place_;
  uint32_t last_moved_at_ = 0;
  uint32_t reverses_until_ = 0;
};

}  // namespace ashfall
