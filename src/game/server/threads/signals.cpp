// A server's signals never reach the process. The host passes on those that people send, as
// actions. A signal is pending until a thread that does not block it takes it. Unless that thread
// is the running one, a stand-in runs the handler for it. A crash runs no handler: it becomes a
// mark.
#include "game/server/signals.hpp"

#include <pthread.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <bit>
#include <csignal>
#include <map>
#include <utility>

#include "game/runtime/open_files.hpp"
#include "game/server/descriptor.hpp"
#include "game/server/events.hpp"
#include "game/server/lasting.hpp"
#include "game/server/threads/thread.hpp"

RUNTIME(raise);

namespace tickrec::ingame {
namespace {

using Signals = uint64_t;  // The first word of a sigset_t.

std::array<struct sigaction, NSIG> signal_actions;
Signals pending_signals = 0;
// How many real-time signals wait behind one that is pending, by its set and its number.
Lasting<std::map<std::pair<const Signals*, int>, uint32_t>> queued_signals;

bool is_signal(int number) { return number > 0 && number < NSIG; }
Signals bit_of(int number) { return Signals{1} << (number - 1); }
Signals signals_in(const sigset_t& set) { return set.__val[0]; }

ThreadSignals& own_signals() {
  static thread_local ThreadSignals of_real_thread;
  return is_in_call() ? this_thread().signals : of_real_thread;
}

bool is_ignored(int number) {
  const sighandler_t handler = signal_actions.at(number).sa_handler;
  const bool is_harmless =
      number == SIGCHLD || number == SIGWINCH || number == SIGURG || number == SIGCONT;
  return handler == SIG_IGN || (handler == SIG_DFL && is_harmless);
}

bool is_crash(int number) {
  return number == SIGTRAP || number == SIGABRT || number == SIGSEGV || number == SIGILL ||
         number == SIGFPE || number == SIGBUS;
}

bool is_handled(int number) {
  return !is_ignored(number) && signal_actions.at(number).sa_handler != SIG_DFL;
}

// 0 if none of them is pending for that thread.
int take_pending(ThreadSignals& taker, Signals wanted) {
  Signals& from = (taker.pending & wanted) != 0 ? taker.pending : pending_signals;
  if ((from & wanted) == 0) return 0;
  const int number = std::countr_zero(from & wanted) + 1;
  if (number >= __SIGRTMIN && (*queued_signals)[{&from, number}] > 0) {
    --(*queued_signals)[{&from, number}];
  } else {
    from &= ~bit_of(number);
  }
  return number;
}

void discard(int number) {
  pending_signals &= ~bit_of(number);
  for (Thread* one = first_thread(); one != nullptr; one = one->following())
    one->signals.pending &= ~bit_of(number);
}

// What a stand-in blocks while it runs a handler is blocked for the thread that it stands for.
Signals allowed_in(const ThreadSignals& taker) {
  Signals blocked = taker.blocked;
  for (const Thread* one = first_thread(); one != nullptr; one = one->following()) {
    if (one->signals.is_stand_in && !taker.is_stand_in) blocked |= one->signals.blocked;
  }
  return ~blocked;
}

// The first thread that could take a signal now. As in Linux, the main one is preferred.
Thread* first_taker() {
  for (Thread* one = first_thread(); one != nullptr; one = one->following()) {
    const Signals pending = pending_signals | one->signals.pending;
    if (pending != 0 && one->state != Thread::State::kFinished && !one->signals.is_stand_in &&
        (pending & allowed_in(one->signals)) != 0)
      return one;
  }
  return nullptr;
}

bool take_allowed(bool may_restart);

// In the running thread. Gives whether that ends a wait.
bool act_on(int number, bool may_restart) {
  constexpr int kShellsBase = 128;
  if (is_ignored(number)) return false;
  if (!is_handled(number)) _exit(kShellsBase + number);
  const struct sigaction action = signal_actions.at(number);
  if ((action.sa_flags & SA_RESETHAND) != 0) signal_actions.at(number) = {};
  siginfo_t details{};
  details.si_signo = number;
  ucontext_t context{};
  // Only a stand-in's mask changes. A server's own thread may leave a handler by a long jump.
  ThreadSignals& own = own_signals();
  const Signals before = own.blocked;
  if (own.is_stand_in)
    own.blocked |=
        signals_in(action.sa_mask) | ((action.sa_flags & SA_NODEFER) != 0 ? 0 : bit_of(number));
  (action.sa_flags & SA_SIGINFO) != 0 ? action.sa_sigaction(number, &details, &context)
                                      : action.sa_handler(number);
  own.blocked = before;
  if (own.is_stand_in) take_allowed(false);
  return !may_restart || (action.sa_flags & SA_RESTART) == 0;
}

// The running thread takes all that it may. Gives whether that ends a wait.
bool take_allowed(bool may_restart) {
  bool ends_wait = false;
  ThreadSignals& own = own_signals();
  while (is_in_thread() && (own.pending | pending_signals) != 0) {
    const Signals offered = first_taker() == &this_thread() ? ~Signals{0} : own.pending;
    const int number = take_pending(own, offered & allowed_in(own));
    if (number == 0) break;
    ends_wait |= act_on(number, may_restart);
  }
  return ends_wait;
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

  uint32_t events() const override {
    return ((pending_signals | own_signals().pending) & wanted) != 0 ? POLLIN : 0;
  }

  int64_t read(Transfer& transfer) override {
    signalfd_siginfo details{};
    if (transfer.left() < sizeof details) return -EINVAL;
    details.ssi_signo = take_pending(own_signals(), wanted);
    if (details.ssi_signo == 0) return -EAGAIN;
    return static_cast<int64_t>(transfer.fill(wire::bytes_of(details)));
  }

  Signals wanted;

 private:
  static inline SignalReader* first_ = nullptr;
  SignalReader* next_;
};

void wake_readers() {
  wake_all(&pending_signals);
  SignalReader::note_pending();
}

// It chooses the taker only as it runs, since masks may have changed since the signal came.
void* stand_in_for_takers(void* /*unused*/) {
  while (Thread* taker = first_taker()) {
    const uint32_t thread = own_signals().stands_for = taker->number;
    const int number = take_pending(taker->signals, allowed_in(taker->signals));
    const bool restarts = (signal_actions.at(number).sa_flags & SA_RESTART) != 0;
    const bool was_handled = act_on(number, false);
    taker = thread_numbered(thread);
    if (!was_handled || taker == nullptr) continue;
    if (!taker->signals.is_interruptible || (restarts && taker->signals.may_restart)) continue;
    taker->signals.is_interrupted = true;
    wake_thread(*taker);
  }
  if (pending_signals != 0) wake_readers();
  return nullptr;
}

void send_signal(Signals& pending, int number) {
  if (number >= __SIGRTMIN) {
    uint32_t& queued = (*queued_signals)[{&pending, number}];
    queued = (pending & bit_of(number)) != 0 ? queued + 1 : 0;
  }
  pending |= bit_of(number);
  take_allowed(false);
  if (first_taker() != nullptr) {
    start_stand_in(stand_in_for_takers);
  } else if ((pending & bit_of(number)) != 0) {
    wake_readers();
  }
}

}  // namespace

bool start_stand_in(void* (*run)(void*)) {
  Thread* const thread = add_thread(run, nullptr, 0);
  if (thread != nullptr) thread->is_detached = thread->signals.is_stand_in = true;
  return thread != nullptr;
}

bool park_until_signal(const void* key, int64_t deadline_ns, const char* what, bool may_restart) {
  ThreadSignals& own = own_signals();
  if (is_in_thread() && first_taker() == &this_thread()) return take_allowed(may_restart);
  own.is_interruptible = true;
  own.may_restart = may_restart;
  park(key, deadline_ns, what);
  own.is_interruptible = own.may_restart = false;
  return std::exchange(own.is_interrupted, false);
}

MaskForWait::MaskForWait(const sigset_t* mask)
    : has_mask_(mask != nullptr), before_(own_signals().blocked) {
  if (has_mask_) own_signals().blocked = signals_in(*mask);
}

MaskForWait::~MaskForWait() {
  if (has_mask_) own_signals().blocked = before_;
}

int MaskForWait::result_of(int found) const {
  if (!has_mask_) return found;
  if (found == 0 && take_allowed(false)) found = to_int(-EINTR);
  own_signals().blocked = before_;
  const int error = errno;
  take_allowed(false);
  errno = error;
  return found;
}

void offer_pending_signals() {
  if (first_taker() != nullptr) start_stand_in(stand_in_for_takers);
}

void take_signal(int number) {
  if (is_signal(number)) send_signal(pending_signals, number);
}

extern "C" {

int __wrap_sigaction(int number, const struct sigaction* wanted, struct sigaction* old) {
  if (!is_signal(number) || (wanted != nullptr && (number == SIGKILL || number == SIGSTOP)))
    return to_int(-EINVAL);
  struct sigaction& action = signal_actions.at(number);
  const struct sigaction before = action;
  if (wanted != nullptr) {
    if (wanted->sa_handler == SIG_IGN) discard(number);
    action.sa_handler = wanted->sa_handler;
    action.sa_flags = wanted->sa_flags;
    action.sa_mask = {{signals_in(wanted->sa_mask)}};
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
  Signals& blocked = own_signals().blocked;
  const Signals before = blocked;
  if (given != nullptr) {
    if (how != SIG_BLOCK && how != SIG_UNBLOCK && how != SIG_SETMASK) return EINVAL;
    const Signals named = signals_in(*given) & ~(bit_of(SIGKILL) | bit_of(SIGSTOP));
    blocked = how == SIG_BLOCK ? before | named : how == SIG_UNBLOCK ? before & ~named : named;
  }
  if (old != nullptr) *old = {{before}};
  take_allowed(false);
  return 0;
}

int __wrap_sigprocmask(int how, const sigset_t* given, sigset_t* old) {
  return to_int(-__wrap_pthread_sigmask(how, given, old));
}

int __wrap_sigpending(sigset_t* pending) {
  const ThreadSignals& own = own_signals();
  *pending = {{(pending_signals | own.pending) & own.blocked}};
  return 0;
}

int __wrap_raise(int number) {
  if (!is_signal(number)) return to_int(number == 0 ? 0 : -EINVAL);
  if (is_crash(number) || !is_in_thread()) return __runtime_raise(number);
  return send_signal(own_signals().pending, number), 0;
}

int __wrap_pthread_kill(pthread_t thread, int number) {
  if (!is_signal(number)) return number == 0 ? 0 : EINVAL;
  if (thread == pthread_self()) return __wrap_raise(number);
  return send_signal(emulated_thread(thread, "pthread_kill").signals.pending, number), 0;
}

int __wrap_kill(pid_t target, int number) {
  if (target != getpid()) return to_int(refuse("kill of another process", ESRCH));
  if (!is_signal(number) || is_crash(number) || !is_in_thread()) return __wrap_raise(number);
  return take_signal(number), 0;
}

int __wrap_sigtimedwait(const sigset_t* wanted, siginfo_t* details, const timespec* timeout) {
  const int64_t deadline_ns = timeout != nullptr ? now_ns() + duration_ns(*timeout) : kNever;
  int number = 0;
  while ((number = take_pending(own_signals(), signals_in(*wanted))) == 0) {
    if (now_ns() >= deadline_ns) return note_fruitless_poll(), to_int(-EAGAIN);
    park(&pending_signals, deadline_ns, "sigwait");
  }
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
  const MaskForWait masked(mask);
  return masked.result_of(__wrap_pause());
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
