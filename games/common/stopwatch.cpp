#include "common/stopwatch.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <tickrec/room.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <stdexcept>

#include "common/arithmetic.hpp"
#include "common/system_calls.hpp"

namespace games {
namespace {

// The game's arithmetic in the current step.
double work_cpu_us = 0;
double work_wall_us = 0;
double work_began_cpu_us = 0;

void time_arithmetic(bool running) {
  const int sign = running ? -1 : 1;
  const double cpu_us = now_us(CLOCK_THREAD_CPUTIME_ID);
  if (work_began_cpu_us == 0) work_began_cpu_us = cpu_us;
  work_cpu_us += sign * cpu_us;
  work_wall_us += sign * now_us(CLOCK_MONOTONIC);
}

// How long this thread has waited for a processor in all. 0 if the kernel does not say.
double queued_us() {
  std::array<char, 80> text{};
  const int file = open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC);
  if (file < 0) return 0;
  const ssize_t size = read(file, text.data(), text.size() - 1);
  close(file);
  char* second_field = nullptr;
  std::strtod(text.data(), &second_field);
  return size > 0 ? std::strtod(second_field, nullptr) / 1e3 : 0;
}

}  // namespace

void Stopwatch::attach_to(const std::string& game_library) {
  void* library = dlopen(game_library.c_str(), RTLD_NOW | RTLD_NOLOAD);
  if (library == nullptr) throw std::runtime_error(game_library + " is not loaded");
  if (void* hook = dlsym(library, kArithmeticHookSymbol))
    *static_cast<ArithmeticHook*>(hook) = time_arithmetic;
  dlclose(library);
}

Stopwatch::Usage Stopwatch::Usage::now() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return {usage.ru_nvcsw, usage.ru_nivcsw, usage.ru_minflt + usage.ru_majflt};
}

Stopwatch::Stopwatch()
    : queued_us_(queued_us()),
      usage_(Usage::now()),
      wall_us_(now_us(CLOCK_MONOTONIC)),
      cpu_us_(now_us(CLOCK_THREAD_CPUTIME_ID)),
      system_calls_(system_calls()),
      bytes_(tickrec_room_bytes_processed()) {
  work_cpu_us = work_wall_us = work_began_cpu_us = 0;
}

StepCost Stopwatch::read() const {
  StepCost cost{.work_us = work_cpu_us,
                .system_calls = static_cast<double>(system_calls() - system_calls_),
                .bytes = static_cast<double>(tickrec_room_bytes_processed() - bytes_)};
  cost.cpu_us = now_us(CLOCK_THREAD_CPUTIME_ID) - cpu_us_ - work_cpu_us;
  cost.wall_us = now_us(CLOCK_MONOTONIC) - wall_us_ - work_wall_us;
  const Usage usage = Usage::now();
  cost.early_us = std::max(0.0, work_began_cpu_us - cpu_us_);
  cost.preemptions = static_cast<double>(usage.preemptions - usage_.preemptions);
  cost.faults = static_cast<double>(usage.faults - usage_.faults);
  if (usage.sleeps == usage_.sleeps) return cost;

  cost.blocked_us = std::max(0.0, cost.wall_us - cost.cpu_us);
  const double away_us = cost.wall_us + work_wall_us - cost.all_cpu_us();
  cost.slept_us = std::clamp(away_us - (queued_us() - queued_us_), 0.0, cost.blocked_us);
  return cost;
}

double now_us(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

uint64_t operations_per_ms() {
  constexpr uint64_t kOperations = 500'000;
  constexpr int kTrials = 30;
  static const uint64_t measured = [] {
    volatile uint64_t value = 1;
    double best_us = 1e9;
    for (int trial = 0; trial < kTrials; ++trial) {
      const double began_us = now_us(CLOCK_THREAD_CPUTIME_ID);
      value = do_arithmetic(value, kOperations);
      best_us = std::min(best_us, now_us(CLOCK_THREAD_CPUTIME_ID) - began_us);
    }
    return static_cast<uint64_t>(kOperations * 1000 / best_us);
  }();
  return measured;
}

void pad_with_arithmetic(double time_us) {
  const double operations =
      std::max(0.0, time_us) / 1000 * static_cast<double>(operations_per_ms());
  volatile uint64_t value = 1;
  value = do_arithmetic(value, static_cast<uint64_t>(operations));
}

}  // namespace games
