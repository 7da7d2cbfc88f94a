#include "os/loop.hpp"

#include <algorithm>

namespace tickrec::os {
namespace {

// A process that was frozen is no slower afterwards for having been frozen longer.
constexpr Duration kLongestLag = std::chrono::seconds(4);
constexpr Duration kLagHalfLife = std::chrono::milliseconds(250);
constexpr Duration kLeastLag = std::chrono::milliseconds(1);

}  // namespace

Timer& Timer::operator=(Timer other) noexcept {
  std::swap(loop_, other.loop_);
  std::swap(key_, other.key_);
  return *this;
}

Timer::~Timer() {
  // Extracted first, because destroying the callback may cancel other timers.
  if (loop_ != nullptr) loop_->queue_.extract(key_);
}

Loop::~Loop() {
  while (!queue_.empty()) queue_.extract(queue_.begin());
}

Timer Loop::at(Time time, std::function<void()> callback) {
  const Time set_at = now();
  if (time > set_at && time != kNever) time = set_at + wait_in_place_of(time - set_at);
  const Timer::Key key{std::max(time, set_at), scheduled_++};
  const auto entry = queue_.emplace(key, std::move(callback)).first;
  if (entry == queue_.begin()) on_earliest(key.first);
  return {*this, key};
}

void Loop::post(std::function<void()> callback) {
  Timer timer = at(now(), std::move(callback));
  timer.loop_ = nullptr;
}

Duration Loop::lag() const {
  const int64_t halvings = (now() - peak_lag_at_) / kLagHalfLife;
  return Duration(peak_lag_.count() >> std::clamp<int64_t>(halvings, 0, 63));
}

void Loop::note_lag(Duration lag) {
  if (lag < kLeastLag || lag < this->lag()) return;
  peak_lag_ = std::min(lag, kLongestLag);
  peak_lag_at_ = now();
}

void Loop::run_due() {
  const Timer::Key limit{now(), scheduled_};
  if (next_due() < limit.first) note_lag(limit.first - std::max(next_due(), running_since_));
  while (!queue_.empty() && queue_.begin()->first < limit) {
    queue_.extract(queue_.begin()).mapped()();
  }
}

}  // namespace tickrec::os
