#pragma once

#include <malloc.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

#include "base/log.hpp"
#include "gateway/gateway.hpp"
#include "os/real_host.hpp"
#include "recorder/recorder.hpp"

// The real gateway and recorder, each in a process of its own, but quicker to call a tombstone old.
namespace tickrec::age {

constexpr auto kRecency = std::chrono::seconds(4);
constexpr uint64_t kBudgetBytes = 8'000'000'000;

// What it has allocated and not freed goes to standard output at the end.
inline void run_until_stopped(os::RealHost& real) {
  real.run(real.stop_requested());
  const struct mallinfo2 heap = ::mallinfo2();
  const size_t bytes = heap.uordblks + heap.hblkhd;
  ::_exit(::write(STDOUT_FILENO, &bytes, sizeof bytes) == sizeof bytes ? 0 : 1);
}

// `words` are its address, the gateway's, and for a recorder its folder.
inline void serve(const std::vector<std::string>& words) {
  log::set_level(log::Level::kError);
  os::RealHost real({.token = "bench"});
  protocol::Gatekeeper gatekeeper(real.loop(), [](const std::string& token) {
    return protocol::Caller{token, token, protocol::Role::kServer, INT64_MAX};
  });
  if (words.size() == 2) {
    const gateway::Gateway gateway(real.host(), {.listen = words[0], .tombstone_recency = kRecency},
                                   gatekeeper);
    return run_until_stopped(real);
  }
  const recorder::Recorder recorder(real.host(),
                                    {.listen = words[0],
                                     .machine = words[0],
                                     .gateways = {words[1]},
                                     .data = words[2],
                                     .budget_bytes = kBudgetBytes,
                                     .tombstone_recency = kRecency},
                                    gatekeeper);
  run_until_stopped(real);
}

// This program again, running serve().
class Server {
 public:
  explicit Server(std::vector<std::string> words) : words_(std::move(words)) { start(); }
  Server(const Server&) = delete;
  ~Server() { kill(); }

  void restart() {
    kill();
    start();
  }
  const os::Address& address() const { return words_.front(); }

  double memory_mb() const {
    std::ifstream status(fmt::format("/proc/{}/status", pid_));
    std::string word;
    while (status >> word && word != "RssAnon:") continue;
    double kib = 0;
    status >> kib;
    return kib * 1024 / 1e6;
  }
  // This restarts it.
  double heap_mb() {
    size_t bytes = 0;
    ::kill(pid_, SIGTERM);
    const ssize_t got = ::read(output_, &bytes, sizeof bytes);
    TICKREC_ASSERT(got == sizeof bytes);
    restart();
    return static_cast<double>(bytes) / 1e6;
  }
  double cpu_ms() const {
    clockid_t clock{};
    timespec time{};
    ::clock_getcpuclockid(pid_, &clock);
    ::clock_gettime(clock, &time);
    return static_cast<double>(time.tv_sec) * 1e3 + static_cast<double>(time.tv_nsec) / 1e6;
  }

 private:
  void start() {
    std::vector<const char*> arguments{"age-bench", "--serve"};
    for (const std::string& word : words_) arguments.push_back(word.c_str());
    arguments.push_back(nullptr);
    std::array<int, 2> ends{};
    const int piped = ::pipe(ends.data());
    pid_ = ::fork();
    TICKREC_ASSERT(piped == 0 && pid_ >= 0);
    if (pid_ == 0) ::dup2(ends[1], STDOUT_FILENO);
    ::close(ends[1]);
    output_ = ends[0];
    if (pid_ > 0) return;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::execv("/proc/self/exe", const_cast<char**>(arguments.data()));
    ::_exit(1);
  }
  void kill() const {
    ::kill(pid_, SIGKILL);
    ::waitpid(pid_, nullptr, 0);
    ::close(output_);
  }

  std::vector<std::string> words_;
  pid_t pid_ = 0;
  int output_ = -1;
};

}  // namespace tickrec::age
