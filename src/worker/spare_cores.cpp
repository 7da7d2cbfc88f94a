#include "worker/spare_cores.hpp"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>
#include <numeric>

#include "base/container.hpp"
#include "base/process_time.hpp"

namespace tickrec::worker {

SpareCores::SpareCores()
    : last_(read()), latest_(last_), count_now_(usable_cores()), count_(count_now_) {}

SpareCores::Reading SpareCores::read() {
  enum Column : uint8_t { kIdle = 3, kWaitingForDisk = 4, kColumns = 8 };
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  const auto ticks_in_s = static_cast<double>(sysconf(_SC_CLK_TCK));
  Reading reading{.idle_or_own_s = cpu_seconds_with_descendants(getpid())};
  std::ifstream lines("/proc/stat");
  for (std::string name; lines >> name && name.starts_with("cpu"); std::getline(lines, name)) {
    if (name == "cpu" || !CPU_ISSET(std::stoi(name.substr(3)), &allowed)) continue;
    std::array<double, kColumns> ticks{};
    for (double& column : ticks) lines >> column;
    reading.all_s += std::accumulate(ticks.begin(), ticks.end(), 0.0) / ticks_in_s;
    reading.idle_or_own_s += (ticks[kIdle] + ticks[kWaitingForDisk]) / ticks_in_s;
    ++reading.cores;
  }
  reading.all_s /= std::max(reading.cores, 1U);
  return reading;
}

double SpareCores::spare_between(const Reading& earlier, const Reading& later) {
  const double spare =
      (later.idle_or_own_s - earlier.idle_or_own_s) / (later.all_s - earlier.all_s);
  // Its priority gets it this much of each busy core. A full machine of many cores would otherwise
  // seem no better than a worker with a small quota.
  constexpr double kLeastOfACore = 0.05;
  return std::min(std::max(spare, kLeastOfACore * later.cores), usable_cores());
}

void SpareCores::measure() {
  const Reading now = read();
  if (now.all_s <= last_.all_s) return;
  count_ = std::midpoint(count_, spare_between(last_, now));
  last_ = now;
  update_now(now);
}

void SpareCores::update_now(const Reading& now) {
  constexpr double kMemoryS = 0.3;
  latest_time_ = std::chrono::steady_clock::now();
  if (now.all_s <= latest_.all_s) return;
  const double kept = std::exp((latest_.all_s - now.all_s) / kMemoryS);
  count_now_ = std::lerp(spare_between(latest_, now), count_now_, kept);
  latest_ = now;
}

double SpareCores::count_now() {
  constexpr std::chrono::milliseconds kLeastTime{100};  // The kernel counts in hundredths.
  if (std::chrono::steady_clock::now() >= latest_time_ + kLeastTime) update_now(read());
  constexpr double kClearlyLess = 0.7;  // So short a time wavers.
  return count_now_ < kClearlyLess * count_ ? count_now_ : count_;
}

}  // namespace tickrec::worker
