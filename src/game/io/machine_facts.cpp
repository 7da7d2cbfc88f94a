#include "game/io/machine_facts.hpp"

#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdlib>
#include <cstring>

#include "game/io/machine_names.hpp"

namespace tickrec::game {
namespace {

using ingame::Fact;
using Result = MachineFiles::Result;

Result bytes_of(const auto& value) {
  return {0, Bytes(reinterpret_cast<const char*>(&value), sizeof value)};
}

Result text_or(const char* text, int error) {
  return text != nullptr ? Result{0, text} : Result{error};
}

Result disk_space(const char* path) {
  struct statvfs space{};
  struct statfs system{};
  if (statvfs(path, &space) != 0 || statfs(path, &system) != 0) return {errno};
  Result result = bytes_of(space);
  std::memcpy(&result.bytes[ingame::kFileSystemTypeAt], &system.f_type, sizeof(uint32_t));
  return result;
}

const char* variable_in(const char* subject) { return subject + 1; }

}  // namespace

Result ask_machine(Fact fact, const char* subject) {
  std::array<char, PATH_MAX + 1> path{};
  switch (fact) {
    case Fact::kRealPath:
      return realpath(subject, path.data()) != nullptr ? Result{0, path.data()} : Result{errno};
    case Fact::kLinkTarget:
      return readlink(subject, path.data(), PATH_MAX) >= 0 ? Result{0, path.data()} : Result{errno};
    case Fact::kDiskSpace:
      return disk_space(subject);
    case Fact::kVariable:
      return text_or(std::getenv(variable_in(subject)), ENOENT);
    case Fact::kSystemValue:
      return bytes_of(int64_t{sysconf(std::stoi(std::strchr(subject, ' ')))});
    case Fact::kSystemNames: {
      utsname names{};
      return uname(&names) == 0 ? bytes_of(names) : Result{errno};
    }
    case Fact::kProcessIds:
      return bytes_of(ingame::ProcessIds{getpid(), getppid(), getuid(), geteuid(), getgid(),
                                         getegid(), gettid()});
    case Fact::kHost:
      return look_up_host(subject);
    case Fact::kAccount:
      return look_up_account(subject);
    case Fact::kInterfaces:
      return list_interfaces();
    case Fact::kSocket:
    case Fact::kUnfinished:
    case Fact::kInput:
    case Fact::kState:
    case Fact::kNames:
    case Fact::kIdentity:
    case Fact::kOtherModule:
    case Fact::kOtherThanAsset:
      break;
  }
  return {ENOSYS};
}

Result set_variable(const char* subject, const char* value, bool replaces) {
  const char* const name = variable_in(subject);
  return MachineFiles::outcome(value != nullptr ? setenv(name, value, replaces ? 1 : 0)
                                                : unsetenv(name));
}

// Until a fixed time. What is left of a sleep that is cut short includes the timer's slack, so it
// would never shrink while a room's alarm keeps ringing.
int64_t sleep_through_signals(const timespec* time) {
  constexpr int64_t kSecondNs = 1'000'000'000;
  if (time->tv_sec < 0 || time->tv_nsec < 0 || time->tv_nsec >= kSecondNs) return -EINVAL;
  timespec end{};
  clock_gettime(CLOCK_MONOTONIC, &end);
  end.tv_sec +=
      std::min<time_t>(time->tv_sec, INT32_MAX) + (end.tv_nsec + time->tv_nsec) / kSecondNs;
  end.tv_nsec = (end.tv_nsec + time->tv_nsec) % kSecondNs;
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, nullptr) == EINTR) continue;
  return 0;
}

}  // namespace tickrec::game
