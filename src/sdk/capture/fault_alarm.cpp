#include "sdk/capture/fault_alarm.hpp"

#include <fcntl.h>
#include <linux/perf_event.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <csignal>

#include "sdk/capture/not_allowed.hpp"
#include "sdk/capture/threads.hpp"

namespace tickrec::capture {
namespace {

constexpr int kSignal = SIGVTALRM;  // Debuggers pass it on silently, unlike SIGRTMIN.

std::atomic<const std::function<void()>*> current_ring;

void on_signal(int /*signal*/) {
  const int saved = errno;
  if (const auto* ring = current_ring.load()) (*ring)();
  errno = saved;
}

void take_signal() {
  ensure_signal_stack();
  struct sigaction action{};
  action.sa_handler = on_signal;
  action.sa_flags = SA_RESTART | SA_ONSTACK;
  sigaction(kSignal, &action, nullptr);
  sigaddset(&action.sa_mask, kSignal);
  pthread_sigmask(SIG_UNBLOCK, &action.sa_mask, nullptr);
}

}  // namespace

FaultAlarm::FaultAlarm(std::function<void()> ring) : ring_(std::move(ring)) {
  perf_event_attr event{.type = PERF_TYPE_SOFTWARE, .size = sizeof event};
  event.config = PERF_COUNT_SW_PAGE_FAULTS;
  event.sample_period = kPeriod;
  event.exclude_kernel = 1;
  counter_ =
      Fd(static_cast<int>(syscall(SYS_perf_event_open, &event, 0, -1, -1, PERF_FLAG_FD_CLOEXEC)));
  if (!counter_) {
    not_allowed("perf_event_open",
                "set kernel.perf_event_paranoid to 2 and, in a container, use the seccomp profile "
                "that ships with tickrec");
  }
  take_signal();
  const f_owner_ex owner{F_OWNER_TID, gettid()};
  if (fcntl(counter_.get(), F_SETOWN_EX, &owner) != 0 ||
      fcntl(counter_.get(), F_SETSIG, kSignal) != 0 ||
      fcntl(counter_.get(), F_SETFL, O_ASYNC) != 0) {
    fail_errno("have page faults signalled");
  }
  TICKREC_ASSERT(current_ring.exchange(&ring_) == nullptr);
}

FaultAlarm::~FaultAlarm() { current_ring = nullptr; }

int64_t FaultAlarm::faults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

}  // namespace tickrec::capture
