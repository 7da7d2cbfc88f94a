#pragma once

#include <algorithm>
#include <deque>
#include <set>

#include "base/ids.hpp"
#include "os/loop.hpp"
#include "protocol/remaking/youth.hpp"

namespace tickrec::recorder {

// Whether most of this recorder's rooms have lately ended young, as those of automated tests do.
// Nearly all of their first bases would be made in vain. Other rooms' are made at once, since a
// press is much quicker with one.
class RoomLives {
 public:
  explicit RoomLives(os::Loop& loop) : loop_(loop) {}

  void note_start(const SessionId& session) {
    count_grown();
    if (young_.insert(session).second) starts_.emplace_back(loop_.now(), session);
  }
  void note_end(const SessionId& session) {
    count_grown();
    if (young_.erase(session) == 0) return;
    score_ = std::min((is_lately() ? score_ : 0) + 1, kMostScore);
    last_end_ = loop_.now();
  }
  bool are_short() const { return is_lately() && score_ > kMostScore / 2; }

 private:
  // So three rooms tip it either way.
  static constexpr int kMostScore = 5;

  // A crowd that starts after a batch of tests says nothing of its lives until it is too late.
  bool is_lately() const { return loop_.now() < last_end_ + protocol::kShortLife / 2; }
  void count_grown() {
    for (; !starts_.empty() && starts_.front().first + protocol::kShortLife <= loop_.now();
         starts_.pop_front()) {
      if (young_.erase(starts_.front().second) > 0) score_ = std::max(score_ - 1, 0);
    }
  }

  os::Loop& loop_;
  std::set<SessionId> young_;
  std::deque<std::pair<os::Time, SessionId>> starts_;  // Of the last kShortLife.
  int score_ = 0;
  os::Time last_end_ = os::Time::min();
};

}  // namespace tickrec::recorder
