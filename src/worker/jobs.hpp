#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "os/turnstile.hpp"
#include "protocol/settings.hpp"
#include "rerun/source/cluster_recording.hpp"
#include "rerun/trial/trial.hpp"

namespace tickrec::worker {

// What a job has on its own thread.
struct Bench {
  rerun::Cluster cluster;
  rerun::Progress progress;  // Throws once the job is cancelled, given up, or has run too long.
};

// How long a job's caller waits for it.
struct Wait {
  os::Time deadline = os::kNever;
  std::atomic<bool> has_gone = false;
};

// Runs re-runs, which block, on threads beside the worker's loop.
class Jobs {
 public:
  static constexpr size_t kMostWaiting = 64;
  static constexpr std::chrono::minutes kLongest{10};

  static constexpr Wait kEndless{};

  // A job calls whichever gateways `gateways` has as it starts.
  Jobs(os::RealHost& real, const protocol::Settings& settings, const protocol::Gateways& gateways,
       unsigned slots)
      : real_(real),
        settings_(settings),
        gateways_(gateways),
        slots_(slots),
        turnstile_(real.loop(), "this worker is busy; try again soon", slots, kMostWaiting) {}

  unsigned slots() const { return slots_; }
  unsigned running() const { return turnstile_.running(); }

  // Waits for a slot, and then for `job`, whose Error it throws. Cancelling the task stops the job
  // at its next step and waits for that, so `job` may use whatever outlives the task.
  // Throws kUnavailable if too many are waiting, or once its caller no longer does.
  os::Task<> run(std::function<void(const Bench&)> job, const Wait& wait = kEndless);

 private:
  os::Task<> run_on_a_thread(std::function<void(const Bench&)> job, const Wait& wait);
  void work(const std::function<void(const Bench&)>& job, const std::vector<os::Address>& addresses,
            const std::stop_token& cancelled, const Wait& wait) const;

  os::RealHost& real_;
  const protocol::Settings& settings_;
  const protocol::Gateways& gateways_;
  const unsigned slots_;
  os::Turnstile turnstile_;
};

}  // namespace tickrec::worker
