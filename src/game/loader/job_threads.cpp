#include <pthread.h>

#include <atomic>
#include <csignal>
#include <system_error>
#include <thread>
#include <vector>

#include "game/loader/job_alarm.hpp"
#include "game/loader/job_scheduler.hpp"

namespace tickrec::game {
namespace {

// As much as the crash report's handler needs, several times over.
constexpr size_t kSignalStackBytes = 256 << 10;

// 30 to 100 µs, by the processor. Waking a sleeper takes as long, and rounds follow each other
// sooner than that.
constexpr int kPausesBeforeSleep = 2000;

void wait_for_change(const std::atomic<uint32_t>& word, uint32_t seen, bool spins) {
  for (int pauses = 0; spins && pauses < kPausesBeforeSleep && word == seen; ++pauses)
    __builtin_ia32_pause();
  word.wait(seen);
}

std::atomic<std::vector<std::jthread>*> busy_helpers = nullptr;
pthread_t loops_thread;  // While they are busy.
thread_local std::atomic<bool> is_waiting = false;
thread_local bool is_helper = false;

// A new thread inherits this, and so takes only the signals of its own faults, and kJobSignal.
class OnlyFaultsUnblocked {
 public:
  OnlyFaultsUnblocked() {
    sigset_t blocked;
    sigfillset(&blocked);
    for (const int fault : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGSYS, SIGTRAP})
      sigdelset(&blocked, fault);
    sigdelset(&blocked, kJobSignal);
    pthread_sigmask(SIG_SETMASK, &blocked, &before_);
  }
  ~OnlyFaultsUnblocked() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_{};
};

// Lanes are claimed in order, so the first that is not done always has a thread, and never waits.
class JobThreads final : public JobScheduler {
 public:
  explicit JobThreads(unsigned threads) : helpers_wanted_(threads - 1) {}

  ~JobThreads() override {
    is_ending_ = true;
    wake_helpers();
  }

  void run(uint32_t lanes, Enter enter) override {
    start_helpers();
    is_waiting = false;  // Its first use may allocate, which no handler may.
    loops_thread = pthread_self();
    busy_helpers = helpers_.empty() ? nullptr : &helpers_;
    enter_ = enter;
    done_ = 0;
    unclaimed_ = up_to(lanes);
    if (lanes > 1) wake_helpers();
    work();
    wait_until_done(up_to(lanes));
    busy_helpers = nullptr;
  }

  void wait_for_turn(uint32_t lane) override { wait_until_done(up_to(lane - 1)); }

  // Only a server's loops have rounds. More threads than are given unasked may lack cores.
  void note_callers_stack(const ingame::CallersStack& /*stack*/) override {
    spins_ = helpers_wanted_ < ingame::kMostJobThreadsUnasked;
  }

 private:
  using Lanes = uint32_t;  // A bit for each, from lane 1.

  static Lanes up_to(uint32_t lane) { return (1U << lane) - 1; }

  void start_helpers() {
    if (helpers_.size() == helpers_wanted_) return;
    const OnlyFaultsUnblocked signals;
    try {
      while (helpers_.size() < helpers_wanted_) helpers_.emplace_back([this] { help(); });
    } catch (const std::system_error&) {
      helpers_wanted_ = helpers_.size();  // Fewer give the same result.
    }
  }

  void wake_helpers() {
    ++calls_;
    calls_.notify_all();
  }

  void help() {
    pthread_setname_np(pthread_self(), "tickrec-jobs");
    is_helper = true;
    std::vector<char> signal_stack(kSignalStackBytes);
    stack_t stack{.ss_sp = signal_stack.data(), .ss_size = signal_stack.size()};
    sigaltstack(&stack, nullptr);
    for (uint32_t heard = calls_; !is_ending_; heard = calls_) {
      work();
      wait_for_change(calls_, heard, spins_);
    }
    stack.ss_flags = SS_DISABLE;
    sigaltstack(&stack, nullptr);
  }

  void work() {
    for (Lanes left = unclaimed_; left != 0; left = unclaimed_) {
      const Lanes first = left & -left;
      if (!unclaimed_.compare_exchange_weak(left, left - first)) continue;
      if (is_helper) begin_job();
      enter_(std::countr_zero(first) + 1);
      if (is_helper) end_job();
      done_ |= first;
      done_.notify_all();
    }
  }

  void wait_until_done(Lanes lanes) const {
    is_waiting = true;
    for (Lanes done = done_; (done & lanes) != lanes; done = done_)
      wait_for_change(done_, done, spins_);
    is_waiting = false;
  }

  size_t helpers_wanted_;
  std::atomic<bool> spins_ = false;
  Enter enter_ = nullptr;
  std::atomic<Lanes> unclaimed_ = 0;
  std::atomic<Lanes> done_ = 0;
  std::atomic<uint32_t> calls_ = 0;
  std::atomic<bool> is_ending_ = false;
  std::vector<std::jthread> helpers_;
};

}  // namespace

std::unique_ptr<JobScheduler> make_job_threads(unsigned threads) {
  return std::make_unique<JobThreads>(threads);
}

bool job_threads_are_busy() { return busy_helpers != nullptr; }
bool is_job_thread() { return is_helper; }
bool is_waiting_for_jobs() { return job_threads_are_busy() && is_waiting; }

std::chrono::nanoseconds job_threads_cpu_time() {
  std::chrono::nanoseconds sum{};
  if (!job_threads_are_busy()) return sum;
  for (std::jthread& helper : *busy_helpers) {
    clockid_t clock{};
    timespec time{};
    if (pthread_getcpuclockid(helper.native_handle(), &clock) == 0) clock_gettime(clock, &time);
    sum += std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }
  return sum;
}

void interrupt_job_threads() {
  if (!job_threads_are_busy()) return;
  for (std::jthread& helper : *busy_helpers) pthread_kill(helper.native_handle(), kJobSignal);
  if (is_helper) pthread_kill(loops_thread, kJobSignal);
}

}  // namespace tickrec::game
