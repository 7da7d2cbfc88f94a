#include "rerun/replay/stage_times.hpp"

#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

namespace tickrec::rerun {
namespace {

os::Duration read_clock(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec);
}

// The kernel gives a process's start only to the tick, and most starts are shorter than one. Their
// processor time is then the better bound.
os::Duration process_age() {
  constexpr int kFieldsFromNameToStart = 19;
  std::string line;
  std::getline(std::ifstream("/proc/self/stat"), line);
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  for (int i = 0; i < kFieldsFromNameToStart; ++i) fields >> line;
  const os::Duration busy = read_clock(CLOCK_PROCESS_CPUTIME_ID);
  int64_t ticks = 0;
  if (!(fields >> ticks)) return busy;
  const os::Duration tick = os::Duration(std::chrono::seconds(1)) / sysconf(_SC_CLK_TCK);
  return std::max(busy, read_clock(CLOCK_BOOTTIME) - (ticks + 1) * tick);
}

double in_ms(os::Duration time) {
  return static_cast<double>(std::chrono::round<std::chrono::microseconds>(time).count()) / 1000;
}

}  // namespace

StageTimes StageTimes::since_process_start() {
  StageTimes stage_times;
  stage_times.parts_["start"] = process_age();
  return stage_times;
}

void StageTimes::end(const std::string& part) {
  const os::Time began = std::exchange(lap_began_, std::chrono::steady_clock::now());
  parts_[part] += lap_began_ - began;
}

os::Duration StageTimes::total() const {
  os::Duration total{};
  for (const auto& [part, time] : parts_) total += time;
  return total;
}

Json StageTimes::json() const {
  Json json;
  for (const auto& [part, time] : parts_) json[part] = in_ms(time);
  json["total"] = in_ms(total());
  return json;
}

}  // namespace tickrec::rerun
