#include "synthetic/step_timer.hpp"

#include <dlfcn.h>

#include <algorithm>
#include <ctime>
#include <stdexcept>

#include "synthetic/rules.hpp"

namespace tickrec::synthetic {
namespace {

double thread_cpu_us() { return games::Stopwatch::now_us(CLOCK_THREAD_CPUTIME_ID); }

// The game's arithmetic in the current step.
double work_cpu_us = 0;
double work_wall_us = 0;

void time_work(bool running) {
  const int sign = running ? -1 : 1;
  work_cpu_us += sign * thread_cpu_us();
  work_wall_us += sign * games::Stopwatch::now_us(CLOCK_MONOTONIC);
}

}  // namespace

void StepTimer::attach_to(const std::string& game_library) {
  void* library = dlopen(game_library.c_str(), RTLD_NOW | RTLD_NOLOAD);
  if (library == nullptr) throw std::runtime_error(game_library + " is not loaded");
  if (void* stopwatch = dlsym(library, kStopwatchSymbol))
    *static_cast<Stopwatch*>(stopwatch) = time_work;
  dlclose(library);
}

StepTimer::StepTimer() { work_cpu_us = work_wall_us = 0; }

StepCost StepTimer::stop() const { return stopwatch_.read(work_cpu_us, work_wall_us); }

double StepTimer::work_us() { return work_cpu_us; }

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
