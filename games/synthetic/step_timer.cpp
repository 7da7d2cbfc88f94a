#include "synthetic/step_timer.hpp"

#include <dlfcn.h>
#include <sys/resource.h>

#include <algorithm>
#include <ctime>
#include <stdexcept>

#include "synthetic/rules.hpp"

namespace tickrec::synthetic {
namespace {

double thread_cpu_us() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

int64_t thread_waits() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

double microseconds(Clock::duration time) {
  return std::chrono::duration<double, std::micro>(time).count();
}

// The game's arithmetic in the current step.
double work_cpu_us = 0;
Clock::duration work_wall{};

void time_work(bool running) {
  const int sign = running ? -1 : 1;
  work_cpu_us += sign * thread_cpu_us();
  work_wall += sign * Clock::now().time_since_epoch();
}

}  // namespace

void StepTimer::attach_to(const std::string& game_library) {
  void* library = dlopen(game_library.c_str(), RTLD_NOW | RTLD_NOLOAD);
  void* stopwatch = library == nullptr ? nullptr : dlsym(library, kStopwatchSymbol);
  if (stopwatch == nullptr) throw std::runtime_error(game_library + " is not the synthetic game");
  *static_cast<Stopwatch*>(stopwatch) = time_work;
  dlclose(library);
}

StepTimer::StepTimer() : waits_(thread_waits()), wall_(Clock::now()), cpu_us_(thread_cpu_us()) {
  work_cpu_us = 0;
  work_wall = {};
}

StepCost StepTimer::stop() const {
  StepCost cost{.cpu_us = thread_cpu_us() - cpu_us_ - work_cpu_us,
                .wall_us = microseconds(Clock::now() - wall_ - work_wall)};
  if (thread_waits() != waits_) cost.blocked_us = std::max(0.0, cost.wall_us - cost.cpu_us);
  return cost;
}

uint64_t calibrate_work() {
  constexpr uint64_t kOperations = 500'000;
  constexpr int kTrials = 30;
  volatile uint64_t value = 1;
  double best_us = 1e9;
  for (int trial = 0; trial < kTrials; ++trial) {
    const double began_us = thread_cpu_us();
    value = work(value, kOperations);
    best_us = std::min(best_us, thread_cpu_us() - began_us);
  }
  return static_cast<uint64_t>(kOperations * 1000 / best_us);
}

}  // namespace tickrec::synthetic
