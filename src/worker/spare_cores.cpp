#include "worker/spare_cores.hpp"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <numeric>

#include "base/container.hpp"
#include "base/process_time.hpp"

namespace tickrec::worker {

SpareCores::SpareCores() : last_(read()), count_(usable_cores()) {}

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

void SpareCores::measure() {
  const Reading now = read();
  if (now.all_s <= last_.all_s) return;
  const double lately = (now.idle_or_own_s - last_.idle_or_own_s) / (now.all_s - last_.all_s);
  // Its priority gets it this much of each busy core. A full machine of many cores would otherwise
  // seem no better than a worker with a small quota.
  constexpr double kLeastOfACore = 0.05;
  count_ =
      std::midpoint(count_, std::min(std::max(lately, kLeastOfACore * now.cores), usable_cores()));
  last_ = now;
}

}  // namespace tickrec::worker
