#include "sdk/capture/fault_alarm.hpp"

#include <fcntl.h>
#include <linux/perf_event.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <utility>

#include "sdk/capture/not_allowed.hpp"

namespace tickrec::capture {

FaultAlarm::FaultAlarm(std::function<void()> ring)
    : listener_(AlarmSource::kPageFaults, [ring = std::move(ring)](ucontext_t&) { ring(); }) {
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
  const f_owner_ex owner{F_OWNER_TID, gettid()};
  if (fcntl(counter_.get(), F_SETOWN_EX, &owner) != 0 ||
      fcntl(counter_.get(), F_SETSIG, kAlarmSignal) != 0 ||
      fcntl(counter_.get(), F_SETFL, O_ASYNC) != 0) {
    fail_errno("have page faults signalled");
  }
}

void FaultAlarm::set_counting(bool is_counting) {
  if (std::exchange(is_counting_, is_counting) == is_counting) return;
  ioctl(counter_.get(), is_counting ? PERF_EVENT_IOC_ENABLE : PERF_EVENT_IOC_DISABLE, 0);
}

int64_t FaultAlarm::faults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

}  // namespace tickrec::capture
