#include "base/process_time.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace tickrec {
namespace {

double exact_own_seconds(pid_t pid) {
  clockid_t clock{};
  timespec used{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &used) != 0) return 0;
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
}

}  // namespace

std::vector<pid_t> children_of(pid_t pid) {
  std::vector<pid_t> children;
  std::error_code gone;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), gone), end;
       thread != end; thread.increment(gone)) {
    std::ifstream listed(thread->path() / "children");
    for (pid_t child = 0; listed >> child;) children.push_back(child);
  }
  return children;
}

double cpu_seconds_with_descendants(pid_t pid) {
  constexpr int kFieldsFromNameToTimes = 11;
  constexpr int kTimes = 4;  // In its own code and in the kernel's, and the same for its children.
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  for (int field = 0; field < kFieldsFromNameToTimes; ++field) fields >> line;
  double seconds = 0;
  double ticks = 0;
  for (int field = 0; field < kTimes && fields >> ticks; ++field) {
    seconds += ticks / static_cast<double>(sysconf(_SC_CLK_TCK));
    if (field == 1) seconds = std::max(seconds, exact_own_seconds(pid));
  }
  for (const pid_t child : children_of(pid)) seconds += cpu_seconds_with_descendants(child);
  return seconds;
}

}  // namespace tickrec
