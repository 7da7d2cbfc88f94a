#pragma once

#include <sched.h>

#include "sdk/capture/threads.hpp"

namespace tickrec::capture {

struct Whereabouts {
  static Whereabouts now() { return {sched_getcpu(), Clock::now()}; }

  int processor;
  Clock::time_point time;
};

// Waking a scanner on its own core can cost the tick thread its turn. The scanner then hands the
// core back, so that the step's messages leave before the scan and not after it. It must not do so
// needlessly: on a busy machine it would queue for a processor twice, and could miss the step.
class YieldRequest {
 public:
  static constexpr Duration kLength = std::chrono::microseconds(150);

  void ask(Whereabouts tick_thread) {
    processor_ = tick_thread.processor;
    until_ = tick_thread.time + kLength;
  }
  bool is_owed(Whereabouts scanner) const {
    return scanner.processor == processor_ && scanner.time < until_.load();
  }

 private:
  std::atomic<int> processor_ = 0;
  std::atomic<Clock::time_point> until_;
};

}  // namespace tickrec::capture
