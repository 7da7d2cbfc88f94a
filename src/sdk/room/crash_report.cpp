#include "sdk/room/crash_report.hpp"

#include <dlfcn.h>
#include <execinfo.h>
#include <poll.h>
#include <pthread.h>

#include <cstdlib>
#include <mutex>

namespace tickrec::room {
namespace {

constexpr std::array kFatalSignals{SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGSYS, SIGTRAP};
constexpr int kOwnFrames = 2;  // The handler, and the kernel's return from it.
constexpr int kHashPatienceMs = 200;

std::atomic<shared_memory::Shared*> report_to;
std::atomic<int> own_lifeline = -1;
std::array<struct sigaction, NSIG> earlier_actions;

// Null in a child that the room forked.
shared_memory::Shared* own_link() {
  shared_memory::Shared* const shared = report_to;
  return shared != nullptr && shared->room_pid == getpid() ? shared : nullptr;
}

// One line a frame, such as "ashfall.so+0x1a2b [0x2a5e40001a2b]". It allocates nothing.
void write_backtrace(shared_memory::Shared& shared, std::span<void*> frames) {
  char* const begin = shared.backtrace.bytes.data();
  char* out = begin;
  for (void* frame : frames) {
    Dl_info where{.dli_fname = "?"};
    dladdr(frame, &where);
    const std::string_view path = where.dli_fname != nullptr ? where.dli_fname : "?";
    const uintptr_t offset =
        reinterpret_cast<uintptr_t>(frame) - reinterpret_cast<uintptr_t>(where.dli_fbase);
    out = fmt::format_to_n(out, begin + shared.backtrace.bytes.size() - out, "{}+{:#x} [{}] {}\n",
                           path.substr(path.rfind('/') + 1), offset, frame,
                           where.dli_sname != nullptr ? where.dli_sname : "")
              .out;
  }
  shared.backtrace.size = out - begin;
}

// The world dies with the process, and a scanning thread may still be hashing the last step.
void await_last_hash(const shared_memory::Shared& shared) {
  if (shared.stepping_since.load() != capture::Clock::time_point()) return;
  const Step last = shared.bulletin.begun();
  for (int waited_ms = 0; waited_ms < kHashPatienceMs && !shared.bulletin.hash_of(last);
       ++waited_ms) {
    poll(nullptr, 0, 1);
  }
}

void on_signal(int signal, siginfo_t* info, void* /*context*/) {
  const int saved = errno;
  if (shared_memory::Shared* const shared = own_link()) {
    if (signal != shared_memory::kBacktraceSignal) shared->signal = signal;
    std::array<void*, 64> frames{};
    const int count = backtrace(frames.data(), frames.size());
    write_backtrace(*shared, std::span(frames).first(count).subspan(std::min(count, kOwnFrames)));
    await_last_hash(*shared);
  }
  errno = saved;
  if (signal == shared_memory::kBacktraceSignal) return;

  // A fault happens again on return, with its own details. Anything else must be sent again.
  sigaction(signal, &earlier_actions[signal], nullptr);
  if (info->si_code <= 0 || signal == SIGTRAP || signal == SIGSYS) raise(signal);
}

void take_signal(int signal) {
  struct sigaction action{};
  action.sa_sigaction = on_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART;
  sigaction(signal, &action, &earlier_actions[signal]);
}

void give_back_signal(int signal) {
  struct sigaction current{};
  sigaction(signal, nullptr, &current);
  if (current.sa_sigaction == on_signal) sigaction(signal, &earlier_actions[signal], nullptr);
}

void note_exit() {
  shared_memory::Shared* const shared = own_link();
  if (shared == nullptr) return;
  shared->exiting = true;
  await_last_hash(*shared);
}

void drop_lifeline() {
  if (const int lifeline = own_lifeline.exchange(-1); lifeline >= 0) close(lifeline);
}

}  // namespace

CrashReport::CrashReport(shared_memory::Shared& shared, int lifeline) {
  // The first backtrace loads the unwinder, which a signal handler must not do.
  std::array<void*, 1> frame{};
  backtrace(frame.data(), frame.size());

  TICKREC_ASSERT(report_to.exchange(&shared) == nullptr);
  own_lifeline = lifeline;
  for (const int signal : kFatalSignals) take_signal(signal);
  take_signal(shared_memory::kBacktraceSignal);
  if (earlier_actions[shared_memory::kBacktraceSignal].sa_handler != SIG_DFL) {
    give_back_signal(shared_memory::kBacktraceSignal);
  }
  static std::once_flag once;
  std::call_once(once, [] {
    std::atexit(note_exit);
    pthread_atfork(nullptr, nullptr, drop_lifeline);
  });
}

CrashReport::~CrashReport() {
  for (const int signal : kFatalSignals) give_back_signal(signal);
  give_back_signal(shared_memory::kBacktraceSignal);
  own_lifeline = -1;
  report_to = nullptr;
}

}  // namespace tickrec::room
