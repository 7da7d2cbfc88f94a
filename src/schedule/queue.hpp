#pragma once

#include <list>

#include "os/signal.hpp"
#include "protocol/worker.pb.h"
#include "schedule/expected_finish.hpp"

namespace tickrec::schedule {

using Urgency = protocol::Query::Urgency;

// One worker's jobs. A job waits only for those that are at least as urgent, so a person never
// waits for a batch's slot (rule 34). Whoever runs the jobs must give the less urgent ones less
// priority.
class Queue {
 public:
  static constexpr size_t kMostWaiting = 64;  // Of each urgency.

  Queue(os::Loop& loop, unsigned slots) : loop_(loop), slots_(slots), changed_(loop) {}

  // Runs `job` in its turn. `work` is about how much processor time it needs. Throws kUnavailable
  // if too many are waiting.
  os::Task<> pass(os::Task<> job, Urgency urgency, os::Duration work);

  unsigned slots() const { return slots_; }
  unsigned running() const;
  // What a new job would meet, if other programs leave so many cores.
  WorkerLoad load_for(Urgency urgency, double spare_cores) const;

 private:
  struct Entry {
    Urgency urgency;
    os::Duration work;
    std::optional<os::Time> started;
  };
  bool may_start(const Entry& entry) const;

  os::Loop& loop_;
  const unsigned slots_;
  std::list<Entry> entries_;  // The most urgent first, and then the oldest.
  os::Signal changed_;
};

}  // namespace tickrec::schedule
