#pragma once

#include <map>

#include "protocol/settings.hpp"
#include "schedule/scheduler.hpp"

namespace tickrec::schedule {

// The cluster's workers, for many jobs that do not build on each other, such as a proof's shares or
// a sweep's pieces (rule 42). It keeps them all busy, and follows them as they come and go.
class Crew {
 public:
  struct Options {
    Urgency urgency = protocol::Query::BATCH;
    size_t most_at_once = SIZE_MAX;
    std::function<bool(const WorkerLoad&)> is_able;
    std::set<std::string> avoided_machines;  // As WorkerChoice has them.
  };
  struct Errands {
    std::vector<os::Duration> work;  // About how much processor time each needs.
    std::function<protocol::Query(size_t place)> query;  // Without its urgency and work.
    // `dealt` has a whole answer. What this throws counts as that worker's error.
    std::function<void(size_t place, const Dealt& dealt)> take;
  };

  // The references must outlive it.
  Crew(os::Host& host, const protocol::Settings& settings, Options options);

  // Call it first. It throws only kDenied.
  os::Task<> gather() { return look_for_workers({}); }
  // How many jobs are played at once. 0 if no worker answered.
  size_t slots() const;
  // Gives the last error of each job that got no answer. It throws only kDenied.
  os::Task<std::map<size_t, Error>> run(Errands errands);
  // How often a job was given to a further worker.
  uint64_t retries() const { return retries_; }

 private:
  os::Task<> look_for_workers(os::Duration patience);
  os::Task<> deal(const Errands& errands, size_t place);

  os::Host& host_;
  const protocol::Settings& settings_;
  const Options options_;
  Scheduler scheduler_;
  std::vector<WorkerLoad> workers_;  // Those that answered at the last look.
  os::Time last_look_;
  uint64_t retries_ = 0;
};

}  // namespace tickrec::schedule
