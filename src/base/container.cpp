#include "base/container.hpp"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <sstream>

namespace tickrec {
namespace {

using Path = std::filesystem::path;

// None for "max" and for -1, which stand for no limit.
std::optional<uint64_t> number_in(const Path& file) {
  int64_t number = -1;
  if (!(std::ifstream(file) >> number) || number < 0) return std::nullopt;
  return number;
}

void keep_least(std::optional<uint64_t>& least, std::optional<uint64_t> other) {
  if (other && (!least || *other < *least)) least = other;
}

bool lists(const std::string& names, const std::string& name) {
  return ("," + names + ",").find("," + name + ",") != std::string::npos;
}

// The table of mounts writes a space or a backslash as a backslash and three octal digits.
std::string unescaped(std::string field) {
  for (size_t at = 0; (at = field.find('\\', at)) < field.size() && at + 4 <= field.size(); ++at)
    field.replace(at, 4, 1,
                  static_cast<char>(std::strtol(field.substr(at + 1, 3).c_str(), nullptr, 8)));
  return field;
}

struct Mount {
  Path root;  // The group that is at `place`.
  Path place;
  bool is_version_2;
  std::string options;
};

std::vector<Mount> mounts_of_groups(const Path& process) {
  std::vector<Mount> mounts;
  std::ifstream table(process / "mountinfo");
  for (std::string row; std::getline(table, row);) {
    const size_t kind = row.find(" - cgroup");
    if (kind == std::string::npos) continue;
    std::string skipped, root, place, type, options;
    std::istringstream(row) >> skipped >> skipped >> skipped >> root >> place;
    std::istringstream(row.substr(kind)) >> skipped >> type >> skipped >> options;
    mounts.push_back({unescaped(root), unescaped(place), type == "cgroup2", options});
  }
  return mounts;
}

// From the top of the mount down to `group`. None if that is not within it.
void add_folders(const Mount& mount, const Path& group, std::vector<Path>& folders) {
  const Path below = group.lexically_relative(mount.root);
  if (below.empty() || *below.begin() == "..") return;
  folders.push_back(mount.place);
  for (const Path& name : below) {
    if (name != ".") folders.push_back(folders.back() / name);
  }
}

std::optional<CpuQuota> quota_of(const Path& group) {
  std::ifstream both(group / "cpu.max");
  const bool is_version_2 = both.is_open();
  int64_t time = 0, period = 0;
  if (is_version_2) {
    both >> time >> period;
  } else if (std::ifstream(group / "cpu.cfs_quota_us") >> time && time > 0) {
    std::ifstream(group / "cpu.cfs_period_us") >> period;
  }
  if (time <= 0 || period <= 0) return std::nullopt;
  return CpuQuota{std::chrono::microseconds(time), std::chrono::microseconds(period), group};
}

}  // namespace

uint64_t CpuQuota::stalls() const {
  std::ifstream counts(group / "cpu.stat");
  uint64_t count = 0;
  for (std::string name; counts >> name >> count;) {
    if (name == "nr_throttled") return count;
  }
  return 0;
}

const Container& Container::of_process() {
  static const Container& own = *new Container("/proc/self");  // Threads may ask as it exits.
  return own;
}

// Each row is NUMBER:CONTROLLERS:GROUP. Version 2's names none, and has those that no other has.
Container::Container(const Path& process) {
  const std::vector<Mount> mounts = mounts_of_groups(process);
  std::ifstream rows(process / "cgroup");
  for (std::string number, controllers, group; std::getline(rows, number, ':') &&
                                               std::getline(rows, controllers, ':') &&
                                               std::getline(rows, group);) {
    for (const auto& [name, folders] :
         {std::pair("cpu", &cpu_groups_), {"memory", &memory_groups_}, {"pids", &task_groups_}}) {
      for (const Mount& mount : mounts) {
        if (mount.is_version_2 ? controllers.empty()
                               : lists(controllers, name) && lists(mount.options, name))
          add_folders(mount, group, *folders);
      }
    }
  }
}

std::optional<CpuQuota> Container::cpu_quota() const {
  std::optional<CpuQuota> tightest;
  for (const Path& group : cpu_groups_) {
    std::optional<CpuQuota> quota = quota_of(group);
    if (quota && (!tightest || quota->cores() < tightest->cores())) tightest = std::move(quota);
  }
  return tightest;
}

// Past memory.high nothing is killed, but everything crawls.
std::optional<uint64_t> Container::memory_bytes() const {
  std::optional<uint64_t> least;
  for (const Path& group : memory_groups_) {
    for (const char* const file : {"memory.max", "memory.high", "memory.limit_in_bytes"})
      keep_least(least, number_in(group / file));
  }
  return least;
}

// A group may have more than its limit, if that was lowered.
std::optional<uint64_t> Container::spare_tasks() const {
  std::optional<uint64_t> least;
  for (const Path& group : task_groups_) {
    if (const std::optional<uint64_t> most = number_in(group / "pids.max"))
      keep_least(least, *most - std::min(*most, number_in(group / "pids.current").value_or(0)));
  }
  return least;
}

double usable_cores() {
  cpu_set_t allowed;
  const double count =
      sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : 1;
  const std::optional<CpuQuota> quota = Container::of_process().cpu_quota();
  return quota ? std::min(count, quota->cores()) : count;
}

unsigned usable_processors() { return static_cast<unsigned>(std::ceil(usable_cores())); }

uint64_t usable_memory() {
  const uint64_t all = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  return std::min(all, Container::of_process().memory_bytes().value_or(all));
}

}  // namespace tickrec
