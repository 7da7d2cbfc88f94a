#include "sdk/capture/alarm_signal.hpp"

#include <array>
#include <atomic>
#include <cerrno>

#include "base/error.hpp"
#include "sdk/capture/threads.hpp"

namespace tickrec::capture {
namespace {

using Ring = std::function<void(ucontext_t&)>;

std::atomic<const Ring*>& ring_for(AlarmSource source) {
  static constinit std::array<std::atomic<const Ring*>, 4> rings{};
  return rings[static_cast<size_t>(source)];
}

void on_signal(int /*signal*/, siginfo_t* info, void* context) {
  const int saved = errno;
  const auto timer = info->si_value.sival_int == 0 ? AlarmSource::kTimer : AlarmSource::kJobTimer;
  const auto source = info->si_code == SI_TIMER   ? timer
                      : info->si_code == SI_TKILL ? AlarmSource::kEscape
                                                  : AlarmSource::kPageFaults;
  if (const Ring* ring = ring_for(source)) (*ring)(*static_cast<ucontext_t*>(context));
  errno = saved;
}

}  // namespace

AlarmListener::AlarmListener(AlarmSource source, Ring ring)
    : source_(source), ring_(std::move(ring)) {
  ensure_signal_stack();
  struct sigaction action{};
  action.sa_sigaction = on_signal;
  action.sa_flags = SA_SIGINFO | SA_RESTART | SA_ONSTACK;
  sigaction(kAlarmSignal, &action, nullptr);
  sigaddset(&action.sa_mask, kAlarmSignal);
  pthread_sigmask(SIG_UNBLOCK, &action.sa_mask, nullptr);
  TICKREC_ASSERT(ring_for(source_).exchange(&ring_) == nullptr);
}

AlarmListener::~AlarmListener() { ring_for(source_) = nullptr; }

}  // namespace tickrec::capture
