#pragma once

#include <functional>
#include <thread>

#include "protocol/settings.hpp"
#include "rerun/source/cluster_recording.hpp"
#include "rerun/trial/trial.hpp"
#include "schedule/play.hpp"
#include "schedule/queue.hpp"
#include "worker/cache_watch.hpp"

namespace tickrec::worker {

// What a job has on its own thread.
struct Bench {
  rerun::Cluster cluster;
  const protocol::Settings& settings;
  rerun::Progress progress;  // Throws once the job is cancelled, given up, or has run too long.
  std::function<void(Bytes)> tell;  // As Play::tell().
};

// Runs re-runs, which block, beside the worker's loop: each at its priority.
class Jobs {
 public:
  using Job = std::function<void(const Bench&)>;
  static constexpr std::chrono::minutes kLongest{10};

  // A job calls whichever gateways `gateways` has as it starts.
  Jobs(os::RealHost& real, const protocol::Settings& settings, const protocol::Gateways& gateways)
      : real_(real), settings_(settings), gateways_(gateways), cache_watch_(cache_folder()) {}

  // If so, the jobs that have begun may never end. New ones do without the cache.
  bool is_disk_hung() const { return cache_watch_.is_hung(); }

  // Empty unless its last few jobs have all failed, lately, as another worker's might not.
  std::string trouble() const;

  // In a query's turn, waits for `job`, whose Error it throws. Cancelling the task stops the job
  // at its next step and waits for that, so `job` may use whatever outlives the task.
  // Throws kUnavailable once its callers no longer wait.
  os::Task<> run(Job job, schedule::Urgency urgency, schedule::Play& play);
  // The same for a job that nobody waits for.
  os::Task<> verify(Job job);
  // As run(), for the query's `play`, whose result it returns.
  os::Task<Bytes> play(const protocol::Query& query, schedule::Play& play);

 private:
  void work(const Job& job, const std::vector<os::Address>& addresses,
            const std::stop_token& cancelled, schedule::Play& play) const;
  std::filesystem::path cache_folder() const;
  // `failure` is null if the job succeeded.
  void note_end(const Error* failure);

  os::RealHost& real_;
  const protocol::Settings& settings_;
  const protocol::Gateways& gateways_;
  CacheWatch cache_watch_;
  unsigned failures_in_a_row_ = 0;
  std::string last_failure_;
  os::Time last_failed_;
};

}  // namespace tickrec::worker
