#pragma once

#include <ucontext.h>

#include <csignal>
#include <functional>

// The one signal by which recording interrupts a step.
namespace tickrec::capture {

constexpr int kAlarmSignal = SIGVTALRM;  // Debuggers pass it on silently, unlike SIGRTMIN.

enum class AlarmSource {
  kPageFaults,
  kTimer,
  kEscape,    // The tick thread sends it to job threads.
  kJobTimer,  // A job thread's own, whose value is not 0.
};

// While it lives, the signals from one source call `ring`, in a handler. One to each source.
class AlarmListener {
 public:
  // Readies the calling thread to take the signal.
  AlarmListener(AlarmSource source, std::function<void(ucontext_t& interrupted)> ring);
  AlarmListener(const AlarmListener&) = delete;
  ~AlarmListener();

 private:
  const AlarmSource source_;
  const std::function<void(ucontext_t&)> ring_;
};

}  // namespace tickrec::capture
