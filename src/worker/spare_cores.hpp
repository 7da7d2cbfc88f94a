#pragma once

#include "os/loop.hpp"

namespace tickrec::worker {

// How much of the cores that this process may use is left by all other programs. What it and its
// children use themselves counts as left. It is never more than its container's quota.
class SpareCores {
 public:
  SpareCores();

  // Call it about once a second. It is an average of the last few calls.
  void measure();
  double count() const { return count_; }
  // The same, unless others have been much busier in the last third of a second. A burst of
  // commands fills an idle machine sooner than the average shows.
  double count_now();

 private:
  struct Reading {
    double all_s = 0;  // Of one core.
    double idle_or_own_s = 0;
    unsigned cores = 0;
  };
  static Reading read();
  static double spare_between(const Reading& earlier, const Reading& later);
  void update_now(const Reading& now);

  Reading last_;
  Reading latest_;  // For count_now(), and when it was read.
  os::Time latest_time_ = std::chrono::steady_clock::now();
  double count_now_;
  double count_;
};

}  // namespace tickrec::worker
