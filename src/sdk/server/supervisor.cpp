#include "sdk/server/supervisor.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cerrno>
#include <chrono>
#include <optional>

#include "game/loader/debugger.hpp"

namespace tickrec::server {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// For a request to stop that comes after the server's end. An uplink's copy to disk takes less.
constexpr auto kStopGrace = 5s;
// A sender signals the processes of a group or a service one by one, within this time. Less would
// let a sender that is held up stop the server twice, which may skip its save.
constexpr auto kLongestEcho = 500ms;

pid_t supervisor = 0;

// The supervisor may be held up for any time, so time cannot show that its copy of a signal is a
// new one. The server therefore pokes it after each signal of its own. Pokes have the signal that
// is read last, so a copy that was already waiting is passed on with an older poke's number.
int poke_signal() { return SIGRTMAX; }

struct PassedOn {
  pid_t sender;
  int last_poke;
};

sigset_t only(int signal) {
  sigset_t signals{};
  sigaddset(&signals, signal);
  return signals;
}

// The terminal sends the last two to both processes. SIGTSTP has a descriptor of its own.
sigset_t signals_to_take() {
  sigset_t signals;
  sigfillset(&signals);
  for (const int signal : {SIGTSTP, SIGTTIN, SIGTTOU}) sigdelset(&signals, signal);
  return signals;
}

// The signal is left pending until it stops this process, so a SIGCONT can still cancel it.
void suspend_with(std::optional<pid_t> server) {
  const sigset_t suspension = only(SIGTSTP);
  if (server) kill(*server, SIGTSTP);
  sigprocmask(SIG_UNBLOCK, &suspension, nullptr);
  sigprocmask(SIG_BLOCK, &suspension, nullptr);
}

// A container's first process is also left all orphans.
void reap(pid_t server, std::optional<int>& servers_status) {
  int status = 0;
  for (pid_t ended = 0; (ended = waitpid(-1, &status, WNOHANG)) > 0;) {
    if (ended == server) servers_status = status;
  }
}

[[noreturn]] void end_as(int status) {
  if (WIFEXITED(status)) _exit(WEXITSTATUS(status));
  const int signal = WTERMSIG(status);
  prctl(PR_SET_DUMPABLE, 0);  // Its core would replace the server's.
  std::signal(signal, SIG_DFL);
  const sigset_t fatal = only(signal);
  sigprocmask(SIG_UNBLOCK, &fatal, nullptr);
  raise(signal);
  _exit(128 + signal);  // A first process cannot kill itself.
}

[[noreturn]] void supervise(pid_t server, const Fd& signals, const Fd& held,
                            const Fd& suspensions) {
  int last_poke = 0;
  std::optional<int> status;
  std::optional<Clock::time_point> deadline;
  std::array<pollfd, 3> watched{
      {{signals.get(), POLLIN}, {held.get(), POLLIN}, {suspensions.get(), POLLIN}}};
  while (!status || (watched[1].fd >= 0 && (!deadline || Clock::now() < *deadline))) {
    const auto left = deadline ? std::max(*deadline - Clock::now(), {}) : -1ms;
    const auto left_ms =
        static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(left).count());
    if (poll(watched.data(), watched.size(), left_ms) <= 0) continue;
    if (watched[1].revents != 0) watched[1].fd = -1;
    if (watched[2].revents != 0) suspend_with(status ? std::nullopt : std::optional(server));
    signalfd_siginfo signal{};
    if (read(signals.get(), &signal, sizeof signal) != sizeof signal) continue;
    const auto number = static_cast<int>(signal.ssi_signo);
    const auto sender = static_cast<pid_t>(signal.ssi_pid);
    if (number == SIGCHLD) {
      reap(server, status);
    } else if (number == poke_signal() && signal.ssi_code == SI_QUEUE && sender == server) {
      last_poke = std::max(last_poke, signal.ssi_int);
    } else if (!status) {
      sigqueue(server, number, std::bit_cast<sigval>(PassedOn{sender, last_poke}));
    } else if (!deadline && (number == SIGINT || number == SIGTERM || number == SIGQUIT)) {
      deadline = Clock::now() + kStopGrace;
    }
  }
  end_as(*status);
}

}  // namespace

Fd run_under_supervisor() {
  if (game::has_debugger()) return {};
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) fail_errno("make a pipe");
  const Fd watched(ends[0]);
  Fd held(ends[1]);

  const sigset_t taken = signals_to_take(), suspension = only(SIGTSTP);
  const Fd suspensions(signalfd(-1, &suspension, SFD_CLOEXEC), "watch for signals");
  const Fd signals(signalfd(-1, &taken, SFD_CLOEXEC | SFD_NONBLOCK), "watch for signals");
  std::signal(SIGCHLD, SIG_DFL);  // If that were ignored, nothing would say how the server ended.
  sigset_t before;
  sigprocmask(SIG_BLOCK, &taken, &before);
  sigprocmask(SIG_BLOCK, &suspension, nullptr);
  supervisor = getpid();
  const pid_t child = fork();
  if (child > 0) {
    held = Fd();
    supervise(child, signals, watched, suspensions);
  }
  sigprocmask(SIG_SETMASK, &before, nullptr);
  if (child < 0) fail_errno("start the server's process");
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != supervisor) raise(SIGKILL);
  return held;
}

bool is_echo(const siginfo_t& signal) {
  struct Unpaired {
    std::atomic<pid_t> sender;
    std::atomic<int> count;  // Negative for those that were passed on.
    std::atomic<Clock::time_point> latest;
    std::atomic<int> poke;  // That followed the latest to come by itself.
  };
  static std::array<Unpaired, NSIG> all;
  static std::atomic<int> pokes;
  if (supervisor == 0) return false;

  const bool was_passed_on = signal.si_code == SI_QUEUE && signal.si_pid == supervisor;
  const auto passed_on = std::bit_cast<PassedOn>(signal.si_value);
  const pid_t sender = was_passed_on ? passed_on.sender : signal.si_pid;
  Unpaired& unpaired = all.at(signal.si_signo);
  const Clock::time_point now = Clock::now();
  const bool is_recent = now - unpaired.latest.exchange(now) < kLongestEcho;
  const bool was_waiting = was_passed_on && passed_on.last_poke < unpaired.poke;
  if (unpaired.sender.exchange(sender) != sender || !(is_recent || was_waiting)) unpaired.count = 0;
  if (was_passed_on) return unpaired.count-- > 0;

  const int saved_errno = errno;
  sigqueue(supervisor, poke_signal(), {.sival_int = unpaired.poke = ++pokes});
  errno = saved_errno;
  return unpaired.count++ < 0;
}

}  // namespace tickrec::server
