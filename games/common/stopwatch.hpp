#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <ctime>

namespace games {

// Times this thread from its construction, by the kernel's clocks and not the SDK's statistics.
class Stopwatch {
 public:
  struct Reading {
    double cpu_us = 0;
    double wall_us = 0;
    double blocked_us = 0;  // All its time off the processor, if it gave that up even once.
  };

  // The time so far, less some that does not count.
  Reading read(double less_cpu_us = 0, double less_wall_us = 0) const {
    const double cpu_us = now_us(CLOCK_THREAD_CPUTIME_ID) - cpu_us_ - less_cpu_us;
    const double wall_us = now_us(CLOCK_MONOTONIC) - wall_us_ - less_wall_us;
    return {cpu_us, wall_us, waits() == waits_ ? 0 : std::max(0.0, wall_us - cpu_us)};
  }

  static double now_us(clockid_t clock) {
    timespec time{};
    clock_gettime(clock, &time);
    return double(time.tv_sec) * 1e6 + double(time.tv_nsec) / 1e3;
  }

 private:
  static long waits() {
    rusage usage{};
    return getrusage(RUSAGE_THREAD, &usage) == 0 ? usage.ru_nvcsw : 0;
  }

  long waits_ = waits();
  double wall_us_ = now_us(CLOCK_MONOTONIC);
  double cpu_us_ = now_us(CLOCK_THREAD_CPUTIME_ID);
};

}  // namespace games
