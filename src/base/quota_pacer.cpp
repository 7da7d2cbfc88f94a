#include "base/quota_pacer.hpp"

#include <fcntl.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <csignal>
#include <ctime>

#include "base/fd.hpp"

namespace tickrec {
namespace {

using namespace std::chrono_literals;
using Time = std::chrono::nanoseconds;

// The rest is for a step that is heavier than the last, and for what a thread uses before its timer
// fires, which is at a tick of the kernel's. journal/container-limits.md has the measurements.
constexpr int kMostPercent = 75;
constexpr int kLeastOwnPercent = 8;
constexpr Time kTimerInterval = 1ms;
constexpr int kNapsInPeriod = 25;
constexpr int kSignal = SIGVTALRM;

std::optional<Time> time_of(clockid_t clock) {
  timespec time{};
  if (clock_gettime(clock, &time) != 0) return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + Time(time.tv_nsec);
}

timespec as_timespec(Time time) { return {time / 1s, (time % 1s).count()}; }

// All but its constructor runs in a signal handler.
class Pacer {
 public:
  Pacer(const CpuQuota& quota, pid_t room) : quota_(quota.time), period_(quota.period) {
    // Version 1 counts in a controller of its own, which is usually mounted with the quota's.
    const bool is_version_2 = exists(quota.group / "cpu.max");
    usage_ = Fd(open((quota.group / (is_version_2 ? "cpu.stat" : "cpuacct.usage")).c_str(),
                     O_RDONLY | O_CLOEXEC));
    usage_unit_ = is_version_2 ? Time(1us) : 1ns;
    if (clockid_t clock = 0; clock_getcpuclockid(room, &clock) == 0) rooms_clock_ = clock;
    samples_.fill(measure());
  }

  void wait_for_room() {
    const timespec nap = as_timespec(period_ / kNapsInPeriod);
    while (must_wait()) nanosleep(&nap, nullptr);
  }

 private:
  struct Sample {
    Time at, group, own;
  };

  // The file's first number, which in version 2 follows "usage_usec".
  std::optional<Time> groups_time() const {
    std::array<char, 64> text{};
    if (pread(usage_.get(), text.data(), text.size(), 0) <= 0) return std::nullopt;
    const char* const digits =
        std::ranges::find_if(text, [](char letter) { return letter >= '0' && letter <= '9'; });
    int64_t count = 0;
    if (std::from_chars(digits, text.cend(), count).ec != std::errc()) return std::nullopt;
    return count * usage_unit_;
  }

  Sample measure() {
    const Time own = time_of(CLOCK_PROCESS_CPUTIME_ID).value_or(0s);
    const std::optional<Time> group = usage_ ? groups_time() : std::nullopt;
    if (!group && rooms_clock_) rooms_time_ = time_of(*rooms_clock_).value_or(rooms_time_);
    return {time_of(CLOCK_MONOTONIC).value_or(0s), group.value_or(own + rooms_time_), own};
  }

  // Between two samples, time is taken to have been used evenly.
  Sample period_before(const Sample& now) const {
    const Time at = now.at - period_;
    Sample later = now;
    for (size_t age = 0; age < samples_.size(); ++age) {
      const Sample& earlier = samples_[(newest_ - age) % samples_.size()];
      if (earlier.at <= at) {
        const double part = 1.0 * (at - earlier.at) / (later.at - earlier.at);
        const auto between = [&](Time from, Time to) {
          return from + std::chrono::duration_cast<Time>((to - from) * part);
        };
        return {at, between(earlier.group, later.group), between(earlier.own, later.own)};
      }
      later = earlier;
    }
    return later;
  }

  bool must_wait() {
    while (is_in_use_.test_and_set()) sched_yield();
    const Sample now = measure(), before = period_before(now);
    if (now.at - samples_[newest_ % samples_.size()].at >= 2 * period_ / samples_.size())
      samples_[++newest_ % samples_.size()] = now;
    is_in_use_.clear();
    return now.group - before.group > quota_ * kMostPercent / 100 &&
           now.own - before.own > quota_ * kLeastOwnPercent / 100;
  }

  const Time quota_, period_;
  Fd usage_;
  Time usage_unit_;
  std::optional<clockid_t> rooms_clock_;
  Time rooms_time_{};  // It stays when the room has gone.
  std::atomic_flag is_in_use_;
  std::array<Sample, 128> samples_{};  // A ring, of two periods or more.
  size_t newest_ = 0;
};

std::atomic<Pacer*> pacer;

// A thread that gets none is only not paced.
class ThreadTimer {
 public:
  ThreadTimer() {
    sigevent event{.sigev_signo = kSignal, .sigev_notify = SIGEV_THREAD_ID};
    event._sigev_un._tid = gettid();  // glibc 2.36 has no name for it.
    timer_t timer{};
    if (timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer) != 0) return;
    timer_ = timer;
    const itimerspec times{as_timespec(kTimerInterval), as_timespec(kTimerInterval)};
    timer_settime(timer, 0, &times, nullptr);
    sigset_t own{};
    sigaddset(&own, kSignal);
    pthread_sigmask(SIG_UNBLOCK, &own, nullptr);
  }
  ThreadTimer(const ThreadTimer&) = delete;
  ~ThreadTimer() {
    if (timer_) timer_delete(*timer_);
  }

 private:
  std::optional<timer_t> timer_;
};

}  // namespace

void keep_within_quota(const CpuQuota& quota, pid_t room) {
  TICKREC_ASSERT(pacer.exchange(new Pacer(quota, room)) == nullptr);
  struct sigaction action{};
  action.sa_handler = [](int) {
    const int interrupted_errno = errno;
    pacer.load()->wait_for_room();
    errno = interrupted_errno;
  };
  action.sa_flags = SA_RESTART;
  sigaction(kSignal, &action, nullptr);
  pace_this_thread();
}

void pace_this_thread() {
  if (pacer != nullptr) thread_local const ThreadTimer timer;
}

}  // namespace tickrec
