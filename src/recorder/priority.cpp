#include "recorder/priority.hpp"

#include <algorithm>

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

constexpr os::Duration kLookEvery = 250ms;
constexpr int kTimePerAllowance = 10;
// What it may use at once. Spent, it takes a second to come back, and a press counts for as long.
// Linux lets ordinary users change priorities only ten times a second in all.
constexpr os::Duration kMostAllowance = 100ms;
constexpr os::Duration kTimeOfPress = 1s;
// At twice this its rooms begin to take it for silent, and to send their bases elsewhere (rule 39).
constexpr os::Duration kLagOfStarving = 1s;
constexpr os::Duration kTimeToCatchUp = 5s;

}  // namespace

Priority::Priority(os::Loop& loop, std::function<bool(bool)> set,
                   std::function<os::Duration()> cpu_time)
    : loop_(loop), set_(std::move(set)), cpu_time_(std::move(cpu_time)), task_(loop) {
  task_.spawn(run());
}

void Priority::note_press() {
  const bool was_pressed = loop_.now() < pressed_until_;
  pressed_until_ = loop_.now() + kTimeOfPress;
  if (!was_pressed) update();
}

os::Task<> Priority::run() {
  os::Duration allowance = kMostAllowance;
  for (os::Duration used = cpu_time_();;) {
    update();
    const os::Time began = loop_.now();
    co_await os::sleep(loop_, kLookEvery);
    if (loop_.lag() >= kLagOfStarving) behind_until_ = loop_.now() + kTimeToCatchUp;
    const os::Duration before = std::exchange(used, cpu_time_());
    allowance += (loop_.now() - began) / kTimePerAllowance - (used - before);
    allowance = std::clamp(allowance, os::Duration(), kMostAllowance);
    is_light_ = is_light_ ? allowance > os::Duration() : allowance == kMostAllowance;
  }
}

void Priority::update() {
  const bool wanted = is_light_ || loop_.now() < std::max(pressed_until_, behind_until_);
  if (wanted != is_raised_ && set_(wanted)) is_raised_ = wanted;
}

}  // namespace tickrec::recorder
