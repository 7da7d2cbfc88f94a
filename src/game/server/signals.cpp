// A server's signals never reach the process. The host passes on those that people send, as
// actions, and a handler runs in a thread of its own. A crash runs no handler: it becomes a mark.
#include "game/server/signals.hpp"

#include <pthread.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <bit>
#include <csignal>
#include <utility>

#include "game/runtime/open_files.hpp"
#include "game/server/descriptor.hpp"
#include "game/server/events.hpp"

RUNTIME(raise);

namespace tickrec::ingame {
namespace {

using Signals = uint64_t;  // The first word of a sigset_t.

std::array<struct sigaction, NSIG> signal_actions;
Signals pending_signals = 0;
// It stands for every thread's: a server that waits for signals blocks them before it starts any.
Signals main_threads_mask = 0;
thread_local Signals other_threads_mask = 0;
pthread_t main_thread_id;

struct MainWait {
  const void* key = nullptr;  // Null unless the main thread is in park_until_signal().
  bool may_restart = false;
  bool is_interrupted = false;
} main_wait;

bool is_signal(int number) { return number > 0 && number < NSIG; }
Signals bit_of(int number) { return Signals{1} << (number - 1); }
Signals signals_in(const sigset_t& set) { return set.__val[0]; }
Signals& own_mask() {
  return pthread_self() == main_thread_id ? main_threads_mask : other_threads_mask;
}

bool is_ignored(int number) {
  const sighandler_t handler = signal_actions.at(number).sa_handler;
  const bool is_harmless =
      number == SIGCHLD || number == SIGWINCH || number == SIGURG || number == SIGCONT;
  return handler == SIG_IGN || (handler == SIG_DFL && is_harmless);
}

bool is_handled(int number) {
  return !is_ignored(number) && signal_actions.at(number).sa_handler != SIG_DFL;
}

void act_on(int number) {
  constexpr int kShellsBase = 128;
  if (is_ignored(number)) return;
  if (!is_handled(number)) _exit(kShellsBase + number);
  const struct sigaction action = signal_actions.at(number);
  if ((action.sa_flags & SA_RESETHAND) != 0) signal_actions.at(number) = {};
  siginfo_t details{};
  details.si_signo = number;
  ucontext_t context{};
  (action.sa_flags & SA_SIGINFO) != 0 ? action.sa_sigaction(number, &details, &context)
                                      : action.sa_handler(number);
  if (main_wait.key == nullptr || (main_wait.may_restart && (action.sa_flags & SA_RESTART) != 0))
    return;
  main_wait.is_interrupted = true;
  wake_all(main_wait.key);
}

// 0 if none of them is pending.
int take_pending(Signals wanted) {
  if ((pending_signals & wanted) == 0) return 0;
  const int number = std::countr_zero(pending_signals & wanted) + 1;
  pending_signals &= ~bit_of(number);
  return number;
}

class SignalReader final : public Description {
 public:
  explicit SignalReader(Signals signals) : wanted(signals), next_(std::exchange(first_, this)) {}
  ~SignalReader() override {
    SignalReader** link = &first_;
    while (*link != this) link = &(*link)->next_;
    *link = next_;
  }

  static void note_pending() {
    for (SignalReader* one = first_; one != nullptr; one = one->next_) one->note_change();
  }

  uint32_t events() const override { return (pending_signals & wanted) != 0 ? POLLIN : 0; }

  int64_t read(Transfer& transfer) override {
    signalfd_siginfo details{};
    if (transfer.left() < sizeof details) return -EINVAL;
    details.ssi_signo = take_pending(wanted);
    if (details.ssi_signo == 0) return -EAGAIN;
    return static_cast<int64_t>(transfer.fill(wire::bytes_of(details)));
  }

  Signals wanted;

 private:
  static inline SignalReader* first_ = nullptr;
  SignalReader* next_;
};

void make_pending(int number) {
  pending_signals |= bit_of(number);
  wake_all(&pending_signals);
  SignalReader::note_pending();
}

}  // namespace

void note_main_thread() { main_thread_id = pthread_self(); }

bool park_until_signal(const void* key, int64_t deadline_ns, const char* what, bool may_restart) {
  if (pthread_self() != main_thread_id) return park(key, deadline_ns, what), false;
  main_wait = {key, may_restart};
  park(key, deadline_ns, what);
  return std::exchange(main_wait, {}).is_interrupted;
}

void take_signal(int number) {
  if (!is_signal(number)) return;
  if (!is_handled(number) && (main_threads_mask & bit_of(number)) != 0) return make_pending(number);
  const auto act = [](void* given) -> void* {
    return act_on(static_cast<int>(reinterpret_cast<intptr_t>(given))), nullptr;
  };
  pthread_t thread{};
  if (pthread_create(&thread, nullptr, act, reinterpret_cast<void*>(intptr_t{number})) == 0)
    pthread_detach(thread);
}

extern "C" {

int __wrap_sigaction(int number, const struct sigaction* wanted, struct sigaction* old) {
  if (!is_signal(number) || (wanted != nullptr && (number == SIGKILL || number == SIGSTOP)))
    return to_int(-EINVAL);
  struct sigaction& action = signal_actions.at(number);
  const struct sigaction before = action;
  if (wanted != nullptr) {
    action.sa_handler = wanted->sa_handler;
    action.sa_flags = wanted->sa_flags;
  }
  if (old != nullptr) *old = before;
  return 0;
}

sighandler_t __wrap_signal(int number, sighandler_t handler) {
  struct sigaction action{};
  action.sa_handler = handler;
  action.sa_flags = SA_RESTART;
  return __wrap_sigaction(number, &action, &action) == 0 ? action.sa_handler : SIG_ERR;
}
ALIAS(__sysv_signal, signal);

int __wrap_sigaltstack(const stack_t* /*wanted*/, stack_t* old) {
  if (old != nullptr) *old = {.ss_flags = SS_DISABLE};
  return 0;
}

int __wrap_pthread_sigmask(int how, const sigset_t* given, sigset_t* old) {
  const Signals before = own_mask();
  if (given != nullptr) {
    if (how != SIG_BLOCK && how != SIG_UNBLOCK && how != SIG_SETMASK) return EINVAL;
    const Signals named = signals_in(*given);
    own_mask() = how == SIG_BLOCK ? before | named : how == SIG_UNBLOCK ? before & ~named : named;
  }
  if (old != nullptr) *old = {{before}};
  while (const int number = take_pending(before & ~own_mask())) act_on(number);
  return 0;
}

int __wrap_sigprocmask(int how, const sigset_t* given, sigset_t* old) {
  return to_int(-__wrap_pthread_sigmask(how, given, old));
}

int __wrap_raise(int number) {
  if (!is_signal(number)) return to_int(number == 0 ? 0 : -EINVAL);
  const bool is_crash = number == SIGTRAP || number == SIGABRT || number == SIGSEGV ||
                        number == SIGILL || number == SIGFPE || number == SIGBUS;
  if (is_crash || !is_in_thread()) return __runtime_raise(number);
  (own_mask() & bit_of(number)) != 0 ? make_pending(number) : act_on(number);
  return 0;
}

int __wrap_pthread_kill(pthread_t thread, int number) {
  if (!is_signal(number)) return number == 0 ? 0 : EINVAL;
  if (thread == pthread_self()) return __wrap_raise(number);
  return is_handled(number) ? take_signal(number) : make_pending(number), 0;
}

int __wrap_kill(pid_t target, int number) {
  if (target != getpid()) return to_int(refuse("kill of another process", ESRCH));
  if (pthread_self() == main_thread_id) return __wrap_raise(number);
  return take_signal(number), 0;
}

int __wrap_sigtimedwait(const sigset_t* wanted, siginfo_t* details, const timespec* timeout) {
  const int64_t deadline_ns = timeout != nullptr ? now_ns() + duration_ns(*timeout) : kNever;
  while ((pending_signals & signals_in(*wanted)) == 0) {
    if (now_ns() >= deadline_ns) return note_fruitless_poll(), to_int(-EAGAIN);
    park(&pending_signals, deadline_ns, "sigwait");
  }
  const int number = take_pending(signals_in(*wanted));
  if (details != nullptr) *details = {.si_signo = number};
  return number;
}

int __wrap_sigwaitinfo(const sigset_t* wanted, siginfo_t* details) {
  return __wrap_sigtimedwait(wanted, details, nullptr);
}

int __wrap_sigwait(const sigset_t* wanted, int* number) {
  *number = __wrap_sigwaitinfo(wanted, nullptr);
  return 0;
}

int __wrap_pause() {
  while (!park_until_signal(&signal_actions, kNever, "pause", false)) continue;
  return to_int(-EINTR);
}

int __wrap_sigsuspend(const sigset_t* mask) {
  const int number = take_pending(~signals_in(*mask));
  return number != 0 ? (act_on(number), to_int(-EINTR)) : __wrap_pause();
}

int __wrap_signalfd(int descriptor, const sigset_t* wanted, int flags) {
  if (descriptor == -1)
    return to_int(add_descriptor(std::make_shared<SignalReader>(signals_in(*wanted)), flags));
  auto* const reader = dynamic_cast<SignalReader*>(description_of(descriptor).get());
  if (reader == nullptr) return to_int(-EINVAL);
  reader->wanted = signals_in(*wanted);
  return descriptor;
}

}  // extern "C"
}  // namespace tickrec::ingame
