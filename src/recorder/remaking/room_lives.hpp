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
    if (young_.erase(session) > 0) score_ = std::min(score_ + 1, kMostScore);
  }
  bool are_short() const { return score_ > kMostScore / 2; }

 private:
  // So three rooms tip it either way.
  static constexpr int kMostScore = 5;

  void count_grown() {
    for (; !starts_.empty() && starts_.front().first + protocol::kYouth <= loop_.now();
         starts_.pop_front()) {
      if (young_.erase(starts_.front().second) > 0) score_ = std::max(score_ - 1, 0);
    }
  }

  os::Loop& loop_;
  std::set<SessionId> young_;
  std::deque<std::pair<os::Time, SessionId>> starts_;  // Of the last kYouth.
  int score_ = 0;
};

}  // namespace tickrec::recorder
