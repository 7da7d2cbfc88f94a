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

 private:
  struct Reading {
    double all_s = 0;  // Of one core.
    double idle_or_own_s = 0;
    unsigned cores = 0;
  };
  static Reading read();

  Reading last_;
  double count_;
};

}  // namespace tickrec::worker
