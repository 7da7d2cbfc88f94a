#include "os/loop.hpp"

#include <algorithm>

namespace tickrec::os {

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
  const Timer::Key key{std::max(time, now()), scheduled_++};
  const auto entry = queue_.emplace(key, std::move(callback)).first;
  if (entry == queue_.begin()) on_earliest(key.first);
  return {*this, key};
}

void Loop::post(std::function<void()> callback) {
  Timer timer = at(now(), std::move(callback));
  timer.loop_ = nullptr;
}

void Loop::run_due() {
  const Timer::Key limit{now(), scheduled_};
  while (!queue_.empty() && queue_.begin()->first < limit) {
    queue_.extract(queue_.begin()).mapped()();
  }
}

}  // namespace tickrec::os
