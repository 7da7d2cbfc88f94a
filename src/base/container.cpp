#include "base/container.hpp"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <ranges>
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

// From a file that has a name and a number in each row.
std::optional<uint64_t> number_in(const Path& file, std::string_view wanted) {
  std::ifstream rows(file);
  uint64_t number = 0;
  for (std::string name; rows >> name >> number;) {
    if (name == wanted) return number;
  }
  return std::nullopt;
}

bool has(const Path& group, const char* file) { return access((group / file).c_str(), F_OK) == 0; }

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
  const auto of = [](const Path& one) {
    return number_in(one / "cpu.stat", "nr_throttled").value_or(0);
  };
  uint64_t count = of(group);
  for (const Path& looser : looser_groups) count += of(looser);
  return count;
}

const Container& Container::of_process() {
  // Threads may ask as it exits.
  static const Container& own = *new Container("/proc/self", "/proc/self");
  return own;
}

// Each row is NUMBER:CONTROLLERS:GROUP. Version 2's names none, and has those that no other has.
Container::Container(const Path& process, const Path& viewer) {
  const std::vector<Mount> mounts = mounts_of_groups(viewer);
  std::ifstream rows(process / "cgroup");
  for (std::string number, controllers, group; std::getline(rows, number, ':') &&
                                               std::getline(rows, controllers, ':') &&
                                               std::getline(rows, group);) {
    for (const Mount& mount : mounts) {
      if (mount.is_version_2 && controllers.empty())
        add_folders(mount, group, groups_of_version_2_);
    }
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
  std::vector<Path> limited;
  for (const Path& group : cpu_groups_) {
    std::optional<CpuQuota> quota = quota_of(group);
    std::error_code gone;
    const auto is_it = [&](const Path& other) { return equivalent(group, other, gone); };
    if (!quota || std::ranges::any_of(limited, is_it)) continue;  // It may be mounted twice.
    limited.push_back(group);
    if (!tightest || quota->cores() < tightest->cores()) tightest = std::move(quota);
  }
  if (!tightest) return std::nullopt;
  std::erase(limited, tightest->group);
  tightest->looser_groups = std::move(limited);
  return tightest;
}

// Past memory.high nothing is killed, but everything crawls.
std::optional<uint64_t> Container::memory_bytes() const {
  std::optional<uint64_t> least;
  for (const Path& group : memory_groups_) {
    for (const char* const file : {"memory.max", "memory.high", "memory.limit_in_bytes"})
      keep_least(least, number_in(group / file));
  }
  // Version 1 also tells of groups above the mount. Its root has no limit, and is slow to count.
  const auto own =
      std::ranges::find_if(memory_groups_ | std::views::reverse,
                           [](const Path& group) { return has(group, "memory.limit_in_bytes"); });
  if (own != memory_groups_.rend() && !has(*own, "release_agent"))
    keep_least(least, number_in(*own / "memory.stat", "hierarchical_memory_limit"));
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

bool Container::is_frozen() const {
  return std::ranges::any_of(groups_of_version_2_, [](const Path& group) {
    return number_in(group / "cgroup.events", "frozen") == 1;
  });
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
