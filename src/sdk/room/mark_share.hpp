#pragma once

#include <algorithm>
#include <cmath>

namespace tickrec::room {

// Estimates what share of a step's time goes on write marks, from a few looks at where it is.
//
// One look says little: in a real game two in three find no marks, and one in twenty finds mostly
// marks. So a step is taken to be like the room's earlier ones, until its own looks agree that it
// is denser.
class MarkShare {
 public:
  void begin_step() { looks_ = sum_ = sum_of_squares_ = 0; }
  void add_look(double share) {
    looks_since_marks_ = looks_ > 0 && last_ > 0 ? 0 : looks_since_marks_ + 1;
    last_ = share;
    ++looks_;
    sum_ += share;
    sum_of_squares_ += share * share;
    remembered_ = std::min(remembered_ + 1, kLooksRemembered);
    usual_ = std::min(usual_ + (share - usual_) / remembered_, kMostUsual);
  }

  double looks() const { return looks_; }
  // Whether a recent look found marks, and its step went on to another. A light step has its few
  // stores at its end, and a stall may make it long.
  bool has_marks_in_mid_step() const { return looks_since_marks_ < kRecentLooks; }
  // Whether likely() may be far out. A step with few looks has them all near its end.
  bool is_rough() const { return looks_ < kLeastLooks || remembered_ < kLooksToBeSure; }
  // What this step's looks suggest, however few they are.
  double suspected() const { return sum_ / looks_; }
  // What it is safe to act on.
  double likely() const {
    if (looks_ < kLeastLooks) return usual_;
    const double variance = std::max(0.0, sum_of_squares_ / looks_ - suspected() * suspected());
    return std::max(usual_, suspected() - kStandardErrors * std::sqrt(variance / (looks_ - 1)));
  }
  // What a bound must allow for. It leans to too much, and most in a young room, whose looks are
  // few and whose marked code is cold.
  double cautious() const {
    const double before =
        (kMargin * usual_ * remembered_ + kYoungShare * kYoungLooks) / (remembered_ + kYoungLooks);
    const double cold = 1 + kYoungLooks / (remembered_ + kYoungLooks);
    return std::max(
        likely(), (cold * sum_ + kLooksOfEarlierSteps * before) / (looks_ + kLooksOfEarlierSteps));
  }

 private:
  static constexpr double kLooksRemembered = 256;  // A few seconds of a heavy room.
  static constexpr double kLooksToBeSure = 64;
  static constexpr double kRecentLooks = 16;  // A real game has marks in them 998 times in 1,000.
  // Above this a step must show it by itself, so that one flood does not make later steps escape.
  static constexpr double kMostUsual = 0.2;
  static constexpr double kLeastLooks = 3;  // Fewer have no spread to speak of.
  static constexpr double kStandardErrors = 2;
  static constexpr double kMargin = 1.5;
  static constexpr double kYoungShare = 0.35;  // As if so many looks had found it.
  static constexpr double kYoungLooks = 8;
  static constexpr double kLooksOfEarlierSteps = 16;  // They weigh as much as so many of its own.

  double looks_ = 0;
  double sum_ = 0;
  double sum_of_squares_ = 0;
  double remembered_ = 0;
  double usual_ = 0;
  double last_ = 0;
  double looks_since_marks_ = kRecentLooks;
};

}  // namespace tickrec::room
