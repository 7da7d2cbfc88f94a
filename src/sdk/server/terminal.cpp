#include "sdk/server/terminal.hpp"

#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <vector>

#include "sdk/server/supervisor.hpp"

namespace tickrec::server {
namespace {

constexpr int kMostUntaken = 2;

std::array<std::atomic<int>, NSIG> untaken;

// Not those of a crash, of job control, or of what this process itself does. The room uses SIGURG
// and SIGVTALRM, and a profiler SIGPROF.
const std::vector<int>& passed_on() {
  static const std::vector<int> signals = [] {
    std::vector all{SIGINT,  SIGTERM, SIGQUIT,  SIGHUP, SIGUSR1, SIGUSR2,
                    SIGALRM, SIGPWR,  SIGWINCH, SIGIO,  SIGXCPU};
    for (int signal = SIGRTMIN; signal <= SIGRTMAX; ++signal) all.push_back(signal);
    return all;
  }();
  return signals;
}

constexpr std::array kStopping{SIGINT, SIGQUIT, SIGTERM};

bool means_stop(int signal) { return std::ranges::find(kStopping, signal) != kStopping.end(); }

void note_signal(int signal, siginfo_t* details, void* /*context*/) {
  if (is_echo(*details)) return;
  if (++untaken.at(signal) <= kMostUntaken || !means_stop(signal)) return;
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

// A process in the background would be stopped for reading its terminal.
bool can_read_input() {
  pollfd input{STDIN_FILENO, POLLIN};
  if (poll(&input, 1, 0) <= 0) return false;
  const pid_t foreground = tcgetpgrp(STDIN_FILENO);
  return foreground < 0 || foreground == getpgrp();
}

}  // namespace

Terminal::Terminal() {
  for (const int signal : passed_on()) {
    struct sigaction action{};
    sigaction(signal, nullptr, &action);
    if (signal == SIGHUP && action.sa_handler == SIG_IGN) continue;  // As under nohup.
    action.sa_sigaction = note_signal;
    action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART;
    sigaction(signal, &action, nullptr);
  }
}

Terminal::~Terminal() {
  for (const int signal : kStopping) std::signal(signal, SIG_DFL);
}

void Terminal::receive(StepInput& input) {
  for (const int signal : passed_on()) {
    if (untaken.at(signal).exchange(0) == 0) continue;
    input.add(server_wire::Event::kSignal, 0, server_wire::bytes_of(signal));
    if (means_stop(signal)) ++stop_requests_;
  }
  if (is_paused_ || has_ended_ || !can_read_input()) return;
  std::array<char, limits::kActionBytes / 4> bytes{};
  const ssize_t size = read(STDIN_FILENO, bytes.data(), bytes.size());
  if (size < 0 && errno == EAGAIN) return;
  has_ended_ = size <= 0;
  input.add(server_wire::Event::kConsole, 0, BytesView(bytes.data(), std::max<ssize_t>(size, 0)));
}

}  // namespace tickrec::server
