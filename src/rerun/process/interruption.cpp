#include "rerun/process/interruption.hpp"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <ctime>
#include <filesystem>
#include <fstream>

#include "base/container.hpp"
#include "game/runtime/outside_failure.hpp"

namespace tickrec::rerun {
namespace {

// The kernel sends these for what an instruction did, and abort() sends the first.
constexpr std::array kFaults = {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV};
// People, supervisors and limits end a process with these, and with SIGKILL.
constexpr std::array kOrdersToEnd = {SIGHUP,  SIGINT,  SIGQUIT, SIGTERM,
                                     SIGUSR1, SIGUSR2, SIGALRM, SIGXCPU};
constexpr int kShellsCodeForSignals = 128;

void (*before_own_fault)() = nullptr;

bool is_among(const auto& signals, int signal) { return std::ranges::count(signals, signal) > 0; }

void on_fatal_signal(int signal, siginfo_t* info, void* context) { end_by(signal, *info, context); }

// Zero once it is gone.
os::Duration processor_time_of(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

bool is_asleep(pid_t pid) {
  std::error_code gone;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), gone), end;
       thread != end; thread.increment(gone)) {
    std::string status;
    std::getline(std::ifstream(thread->path() / "stat"), status);
    const size_t state = status.rfind(") ");
    if (state != std::string::npos && status.find_first_of("RDTt", state) == state + 2)
      return false;
  }
  return true;
}

bool is_frozen(pid_t pid) {
  return Container(fmt::format("/proc/{}", pid), "/proc/self").is_frozen();
}

}  // namespace

void sort_signals_by_sender(void (*last_words)()) {
  before_own_fault = last_words;
  struct sigaction action{};
  action.sa_sigaction = on_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal : kFaults) sigaction(signal, &action, nullptr);
  for (const int signal : kOrdersToEnd) sigaction(signal, &action, nullptr);
}

void end_by(int signal, const siginfo_t& info, const void* context) {
  const bool is_fault = is_among(kFaults, signal);
  ingame::put_off_if_in_outside_job(info, context);
  const bool is_own = info.si_code <= SI_USER ? info.si_pid == getpid() : is_fault;
  if (is_own && !is_fault) exit_for_own_signal(signal);
  if (is_own && before_own_fault != nullptr) before_own_fault();
  const int last = is_fault && !is_own ? SIGTERM : signal;
  std::signal(last, SIG_DFL);
  std::raise(last);
}

void exit_for_own_signal(int signal) { _exit(kShellsCodeForSignals + signal); }

bool is_from_outside(const ProcessEnd& end) {
  return end.signal == SIGKILL || is_among(kOrdersToEnd, end.signal);
}

os::Duration OwnTime::of(os::Duration waited) {
  const os::Duration used = processor_time_of(pid_);
  const std::optional<os::Duration> before = std::exchange(used_, used);
  if (!before) return {};
  const bool sleeps = is_asleep(pid_) && !is_frozen(pid_);
  if (pollfd room{output_, POLLOUT}; sleeps && output_ >= 0 && poll(&room, 1, 0) == 0) return {};
  const os::Duration own = sleeps ? waited : std::clamp(used - *before, {}, waited);
  held_ = own > os::Duration() ? os::Duration() : held_ + waited;
  if (held_ > longest_hold_) throw Interrupted("was paused, or got no time to run");
  return own;
}

}  // namespace tickrec::rerun
