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
    // A worker gets a job for each slot, and one more that waits, so that no core is idle for a
    // round trip. Otherwise it gets one for each core, since the longest of such jobs decides.
    bool fills_lines = true;
  };
  struct Errand {
    os::Duration work{};    // About how much processor time it needs.
    protocol::Query query;  // Without its urgency and work.
    // `dealt` has a whole answer. What this throws counts as that worker's error.
    std::function<void(const Dealt& dealt)> take;
    // Called instead, with the last error, if it gets no answer.
    std::function<void(const Error&)> give_up;
    std::function<bool()> is_wanted;  // As a Job's.
  };
  // Jobs that become known as others end.
  struct Supply {
    // Called whenever a slot is free. Nothing if there is no job now.
    std::function<std::optional<Errand>()> next;
    // Ends once there may be another, or with false once there will be none.
    std::function<os::Task<bool>()> await_more;
  };
  // Jobs that are all known.
  struct Errands {
    std::vector<os::Duration> work;
    std::function<protocol::Query(size_t place)> query;
    std::function<void(size_t place, const Dealt& dealt)> take;
  };

  // The references must outlive it.
  Crew(os::Host& host, const protocol::Settings& settings, Options options);

  // Call it first. It throws only kDenied.
  os::Task<> gather() { return look_for_workers({}); }
  // How many jobs are played at once. 0 if no worker answered.
  size_t slots() const;
  // Ends when no more will come, and each that it has taken is answered or given up. With no worker
  // it takes none. It throws only kDenied.
  os::Task<> run(Supply supply);
  // The same, the longest first. Gives the last error of each job that got no answer.
  os::Task<std::map<size_t, Error>> run(Errands errands);
  // How often a job was given to a further worker.
  uint64_t retries() const { return retries_; }

 private:
  struct Taken;

  os::Task<> look_for_workers(os::Duration patience);
  os::Task<bool> deal(Errand& errand);
  // One of `workers_`, by its last probe and the crew's own jobs since.
  WorkerLoad least_loaded();

  os::Host& host_;
  const protocol::Settings& settings_;
  const Options options_;
  Scheduler scheduler_;
  std::vector<WorkerLoad> workers_;  // Those that answered at the last look.
  os::Time last_look_;
  std::map<os::Address, unsigned> jobs_, jobs_at_last_look_;  // The crew's own, by first choice.
  uint64_t retries_ = 0;
};

}  // namespace tickrec::schedule
