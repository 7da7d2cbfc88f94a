// The limits that control groups put on this process, as a container's do. The machine's own cores
// and memory say nothing of them, so all work is sized by the functions here.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

namespace tickrec {

// Once a group has used `time` within a `period`, all its processes stop until the next.
struct CpuQuota {
  std::chrono::microseconds time;
  std::chrono::microseconds period;
  std::filesystem::path group;
  // Others with a quota. One above can run out first, since its other members use it too.
  std::vector<std::filesystem::path> looser_groups;

  double cores() const { return 1.0 * time / period; }
  // How many periods have ended in such a stop, in any of these groups.
  uint64_t stalls() const;
};

// Versions 1 and 2 alike. Each answer is the tightest of the process's own group and those above it
// that it can see, as they are now. What cannot be read is no limit.
class Container {
 public:
  static const Container& of_process();
  // Both are folders like /proc/self. The groups of `process` are found in the mounts of `viewer`.
  Container(const std::filesystem::path& process, const std::filesystem::path& viewer);

  std::optional<CpuQuota> cpu_quota() const;
  std::optional<uint64_t> memory_bytes() const;
  // How many more processes and threads may start.
  std::optional<uint64_t> spare_tasks() const;
  // By version 2, which makes a process look asleep. One that version 1 freezes seems to wait for a
  // disk.
  bool is_frozen() const;

 private:
  std::vector<std::filesystem::path> cpu_groups_, memory_groups_, task_groups_,
      groups_of_version_2_;
};

// How much of a processor's time this process can get in a second: the processors that it may run
// on, or its quota if that is less.
double usable_cores();
// The same, rounded up: how many threads are worth keeping busy.
unsigned usable_processors();
// The machine's, or the container's if that is less.
uint64_t usable_memory();

}  // namespace tickrec
