#include "sdk/room/crash_report.hpp"

#include <dlfcn.h>
#include <execinfo.h>
#include <poll.h>
#include <pthread.h>

#include <bit>
#include <csetjmp>
#include <cstdlib>
#include <mutex>

#include "game/io/breakpoints.hpp"
#include "game/loader/game.hpp"
#include "game/loader/job_scheduler.hpp"
#include "game/loader/marked_code.hpp"
#include "game/runtime/outside_failure.hpp"
#include "sdk/room/last_fault.hpp"

namespace tickrec::room {
namespace {

using shared_memory::kStuckAfter;

constexpr std::array kFatalSignals{SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGSYS, SIGTRAP};
constexpr std::array kStopSignals{SIGTERM, SIGINT, SIGHUP};
// guarded_backtrace(), the handler, and what the kernel or libc calls that from.
constexpr int kOwnFrames = 3;
constexpr int kHashPatienceMs = 200;
constexpr int kResultsPatienceMs = 1000;

std::atomic<shared_memory::Shared*> report_to;
std::atomic<int> own_lifeline = -1;
std::array<struct sigaction, NSIG> earlier_actions;
LastFault last_fault;
// Then faults may be routine, and none may hold up the server.
std::atomic<bool> has_recovered = false;
std::atomic<uint64_t> times_results_logged = 0;

// The thread that is in guarded_backtrace(), and its way out.
std::atomic<pid_t> unwinding_thread = 0;
sigjmp_buf unwinding_ended;

// Null in a child that the room forked, and once the session has ended.
shared_memory::Shared* own_link() {
  shared_memory::Shared* const shared = report_to;
  const bool is_own = shared != nullptr && shared->room_pid == getpid();
  return is_own && shared->ended == shared_memory::RoomState::Phase::kRunning ? shared : nullptr;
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

greg_t& next_instruction(void* context) {
  return static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP];
}

greg_t in_original_code(greg_t address) {
  return static_cast<greg_t>(game::MarkedCode::original_address(address));
}

// A smashed stack can make the unwinder fault, and the server's own handler must still have its
// turn. `frames` starts as nulls, and keeps what was found until then.
[[gnu::noinline]] int guarded_backtrace(std::span<void*> frames) {
  pid_t nobody = 0;
  if (!unwinding_thread.compare_exchange_strong(nobody, gettid())) return 0;
  if (sigsetjmp(unwinding_ended, 1) == 0) {  // NOLINT(cert-err52-cpp)
    sigset_t faults{}, before{};
    sigaddset(&faults, SIGSEGV);
    pthread_sigmask(SIG_UNBLOCK, &faults, &before);
    backtrace(frames.data(), static_cast<int>(frames.size()));
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }
  unwinding_thread = 0;
  return static_cast<int>(std::ranges::find(frames, nullptr) - frames.begin());
}

// `context` is the signal's, if there is one. Only a game's original code can be unwound. After a
// call to where no code is, the unwinder would fault there too, so it starts from the caller.
[[gnu::always_inline]] inline void note_backtrace(shared_memory::Shared& shared,
                                                  void* context = nullptr,
                                                  bool is_at_no_code = false) {
  std::array<void*, 64> frames{};
  gregset_t none{};
  volatile greg_t* const registers =
      context != nullptr ? static_cast<ucontext_t*>(context)->uc_mcontext.gregs : none;
  const greg_t interrupted = registers[REG_RIP], stack = registers[REG_RSP];
  if (is_at_no_code) {
    registers[REG_RIP] = in_original_code(*std::bit_cast<const greg_t*>(stack)) - 1;
    registers[REG_RSP] = stack + greg_t{sizeof(greg_t)};
  } else {
    registers[REG_RIP] = in_original_code(interrupted);
  }
  const int count = guarded_backtrace(frames);
  registers[REG_RIP] = interrupted;
  registers[REG_RSP] = stack;
  write_backtrace(shared, std::span(frames).first(count).subspan(std::min(count, kOwnFrames)));
}

bool is_stepping(const shared_memory::Shared& shared, capture::Duration for_at_least = {}) {
  const capture::Clock::time_point since = shared.stepping_since;
  return since != capture::Clock::time_point() && capture::Clock::now() - since >= for_at_least;
}

bool is_playing_step(const shared_memory::Shared& shared) {
  return is_stepping(shared) && (gettid() == shared.tick_thread || game::is_job_thread());
}

// The world dies with the process, and a scanning thread may still be hashing the last step.
void await_last_hash(const shared_memory::Shared& shared) {
  if (is_stepping(shared)) return;
  const Step last = shared.capture_feed.begun();
  for (int waited_ms = 0; waited_ms < kHashPatienceMs && !shared.capture_feed.hash_of(last);
       ++waited_ms) {
    poll(nullptr, 0, 1);
  }
}

// The process's end may be its container's, and so the uplink's too.
void prepare_to_die(shared_memory::Shared& shared) {
  await_last_hash(shared);
  shared.rescue.await_writer();
}

// So that the server's own handler, or a core dump, finds the fault in code that has symbols.
void repeat_fault_in_original_code(void* context) {
  greg_t& next = next_instruction(context);
  const greg_t original = in_original_code(next);
  const shared_memory::Shared* const shared = own_link();
  const bool is_in_step =
      shared != nullptr && gettid() == shared->tick_thread && is_stepping(*shared);
  if (is_in_step && game::MarkedCode::remove()) next = original;
}

using Handler = void (*)(int, siginfo_t*, void*);

struct sigaction action_of(int signal) {
  struct sigaction current{};
  sigaction(signal, nullptr, &current);
  return current;
}

Handler handler_of(int signal) { return action_of(signal).sa_sigaction; }

void on_signal(int signal, siginfo_t* info, void* context);

// Only a thread that plays the step may, so a watchdog's asks the tick thread.
void log_unfinished_results(const shared_memory::Shared& shared) {
  if (is_playing_step(shared)) {
    game::Game::log_unfinished_results();
    ++times_results_logged;
  } else if (is_stepping(shared, kStuckAfter) &&
             handler_of(shared_memory::kBacktraceSignal) == on_signal) {
    const uint64_t before = times_results_logged;
    if (tgkill(shared.room_pid, shared.tick_thread, shared_memory::kBacktraceSignal) != 0) return;
    for (int waited_ms = 0; waited_ms < kResultsPatienceMs && times_results_logged == before &&
                            is_stepping(shared, kStuckAfter);
         ++waited_ms) {
      poll(nullptr, 0, 1);
    }
  }
}

// A crash reporter may abort() while it handles one.
bool may_be_from_breakpoint(int signal, void* context) {
  return signal == SIGTRAP ||
         sigismember(&static_cast<ucontext_t*>(context)->uc_sigmask, SIGTRAP) != 0 ||
         (signal == SIGABRT && (action_of(SIGTRAP).sa_flags & SA_NODEFER) != 0);
}

void on_signal(int signal, siginfo_t* info, void* context) {
  if (signal == SIGSEGV && unwinding_thread == gettid())
    siglongjmp(unwinding_ended, 1);  // NOLINT(cert-err52-cpp)
  const int saved = errno;
  const bool is_fatal = signal != shared_memory::kBacktraceSignal;
  ingame::put_off_if_in_outside_job(*info, context);
  shared_memory::Shared* const shared = own_link();
  if (shared != nullptr && is_fatal) {
    last_fault.note(next_instruction(context), __builtin_return_address(0));
    shared->signal = signal;
    if (signal == SIGTRAP && game::is_from_breakpoint(*info) && is_playing_step(*shared))
      game::Game::note_breakpoint();
    log_unfinished_results(*shared);
    if (is_playing_step(*shared) && !may_be_from_breakpoint(signal, context))
      game::Game::log_outlived_breakpoints();
    const bool is_at_no_code = signal == SIGSEGV && info->si_code > 0 &&
                               reinterpret_cast<greg_t>(info->si_addr) == next_instruction(context);
    note_backtrace(*shared, context, is_at_no_code);
    has_recovered ? shared->rescue.wake_writer() : prepare_to_die(*shared);
  } else if (shared != nullptr && is_playing_step(*shared)) {
    log_unfinished_results(*shared);
    if (shared->signal == 0 && is_stepping(*shared, shared_memory::kHangAfter))
      note_backtrace(*shared, context);
  }
  if (!is_fatal) last_fault.answer();
  errno = saved;
  if (!is_fatal) return;

  // A fault happens again on return, with its own details. Anything else must be sent again.
  sigaction(signal, &earlier_actions[signal], nullptr);
  if (info->si_code <= 0 || signal == SIGTRAP || signal == SIGSYS) {
    raise(signal);
  } else {
    repeat_fault_in_original_code(context);
    last_fault.note(next_instruction(context), __builtin_return_address(0));
  }
}

void take_signal(int signal, Handler handler) {
  struct sigaction action{};
  action.sa_sigaction = handler;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART;
  sigaction(signal, &action, &earlier_actions[signal]);
}

// Asking may end one of that thread's waits early, so it is left until the server ends anyway.
bool has_thread_recovered(int signal) {
  const Handler servers = earlier_actions[signal].sa_sigaction;
  const bool can_ask = handler_of(shared_memory::kBacktraceSignal) == on_signal;
  return servers != nullptr && handler_of(signal) == servers &&
         last_fault.has_left_handler(can_ask ? shared_memory::kBacktraceSignal : 0);
}

void forget_recovered_fault(shared_memory::Shared& shared, bool is_ending) {
  int signal = shared.signal;
  if (signal == 0) return;
  if (!last_fault.is_over(signal, earlier_actions[signal]) &&
      !(is_ending && has_thread_recovered(signal)))
    return;
  if (!shared.signal.compare_exchange_strong(signal, 0)) return;
  shared.backtrace.size = 0;
  has_recovered = true;
  take_signal(signal, on_signal);
}

void on_stop(int signal, siginfo_t* /*info*/, void* context) {
  // A handler that the server installed later may pass the signal on, and expects to live.
  if (handler_of(signal) != on_stop) return;
  if (shared_memory::Shared* const shared = own_link()) {
    forget_recovered_fault(*shared, /*is_ending=*/true);
    log_unfinished_results(*shared);
    if (is_stepping(*shared, kStuckAfter)) {
      shared->signal = signal;
      if (gettid() == shared->tick_thread) note_backtrace(*shared, context);
    } else {
      shared->leaving = shared_memory::Leaving::kStop;
    }
    prepare_to_die(*shared);
  }
  sigaction(signal, &earlier_actions[signal], nullptr);
  raise(signal);
}

void take_unused_signal(int signal, Handler handler) {
  if (handler_of(signal) == nullptr) take_signal(signal, handler);  // SIG_DFL is null.
}

void give_back_signal(int signal) {
  const Handler current = handler_of(signal);
  if (current == on_signal || current == on_stop)
    sigaction(signal, &earlier_actions[signal], nullptr);
}

// Not by a handler of the server's that has interrupted it.
bool is_called_by_step(const shared_memory::Shared& shared) {
  return is_playing_step(shared) && !capture::is_on_signal_stack();
}

void note_exit() {
  shared_memory::Shared* const shared = own_link();
  if (shared == nullptr) return;
  forget_recovered_fault(*shared, /*is_ending=*/true);
  const bool by_the_step = is_called_by_step(*shared);
  log_unfinished_results(*shared);
  if (by_the_step && shared->signal == 0 && shared->leaving != shared_memory::Leaving::kExit)
    note_backtrace(*shared);
  const bool blames_step = by_the_step || is_stepping(*shared, kStuckAfter);
  shared->leaving = blames_step ? shared_memory::Leaving::kExit : shared_memory::Leaving::kStop;
  prepare_to_die(*shared);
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
  game::breakpoint_handler = on_signal;
  for (const int signal : kFatalSignals) take_signal(signal, on_signal);
  take_unused_signal(shared_memory::kBacktraceSignal, on_signal);
  for (const int signal : kStopSignals) {
    // These do not end process 1.
    if (getpid() != 1) take_unused_signal(signal, on_stop);
  }
  static std::once_flag once;
  std::call_once(once, [] {
    std::atexit(note_exit);
    std::at_quick_exit(note_exit);
    pthread_atfork(nullptr, nullptr, drop_lifeline);
  });
}

void CrashReport::between_steps() const {
  shared_memory::Shared& shared = *report_to;
  forget_recovered_fault(shared, /*is_ending=*/false);
  // One that another thread's crash is writing gets its size last.
  if (shared.backtrace.size != 0 && shared.signal == 0) shared.backtrace.size = 0;
  shared.server_has_backtrace_signal = handler_of(shared_memory::kBacktraceSignal) != on_signal;
}

shared_memory::RoomState::Phase CrashReport::ending() const {
  using Phase = shared_memory::RoomState::Phase;
  shared_memory::Shared& shared = *report_to;
  if (is_stepping(shared)) note_exit();
  // Between steps, a server that finishes anywhere but in its handler has outlived the fault.
  const bool has_crashed =
      shared.signal != 0 && (is_stepping(shared) || last_fault.is_handled_by_caller());
  const bool has_failed = has_crashed || shared.leaving == shared_memory::Leaving::kExit;
  return has_failed ? Phase::kCrashed : Phase::kExited;
}

CrashReport::~CrashReport() {
  for (const int signal : kFatalSignals) give_back_signal(signal);
  for (const int signal : kStopSignals) give_back_signal(signal);
  give_back_signal(shared_memory::kBacktraceSignal);
  own_lifeline = -1;
  report_to = nullptr;
}

}  // namespace tickrec::room
