// This process's cores as one more worker, so that a job is dealt in the one way (rule 42) whether
// or not there is a cluster. Its plays are threads, behind a Station that only this process
// reaches.
#pragma once

#include <stop_token>

#include "os/real_host.hpp"
#include "schedule/scheduler.hpp"

namespace tickrec::schedule {

// Told how far a play has come, as a Play is. Either may be null.
struct PlayWatcher {
  std::function<void(uint64_t steps)> on_steps;
  std::function<void(protocol::PlayedSegment)> on_segment;
};

struct OwnCores {
  static constexpr std::string_view kAddress = "here";

  unsigned count = 1;
  // Gives the body of the reply to that Query::play. Each call has a thread of its own, and should
  // end soon after it is asked to stop. What it then gives or throws is dropped.
  std::function<Bytes(const Bytes& play, const PlayWatcher&, const std::stop_token&)> play;
};

// As Scheduler::deal(), to those cores and to any free ones of `workers`. The first play is on the
// own cores, so nothing waits for a worker's line. It blocks until all their threads have ended,
// and throws whatever one of them throws.
Dealt deal_with_own_cores(os::RealHost& real, const OwnCores& cores,
                          std::vector<WorkerLoad> workers, const protocol::Query& query, Job job);

}  // namespace tickrec::schedule
