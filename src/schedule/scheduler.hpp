#pragma once

#include <functional>
#include <list>
#include <set>
#include <vector>

#include "schedule/queue.hpp"

// The one way to have a query answered, by the worker that will finish it first, while workers
// stop, die, freeze and restart (rule 34). It runs in whoever asks, so there is no server to lose.
// A query changes nothing, so it can be asked twice. docs/internals/scheduler.md describes the
// whole.
namespace tickrec::schedule {

// How long a worker that has stopped is expected back. A restart or an upgrade takes a second or
// two.
constexpr os::Duration kWorkerReturn = std::chrono::seconds(10);

// How long a worker keeps a query whose caller says nothing. That speaks twice a second.
constexpr int kCallerSilenceSeconds = 15;
// What it then answers. A caller that was only paused asks again.
constexpr std::string_view kQueryDropped = "nobody waits for this re-run any more";

// Whether an error tells of the worker or the moment, and not of the job, which another may yet do.
inline bool is_workers_own(const Error& error) {
  return error.cause() == Cause::kUnavailable || error.cause() == Cause::kSystem ||
         error.cause() == Cause::kDiskFull;
}

// Equal for queries that may share an answer.
Bytes digest_of(const protocol::Query& query);
os::Duration work_of(const protocol::Query& query);

struct WorkerChoice {
  // The most promising first: only a few are probed at a time. The list may change.
  std::function<std::vector<WorkerLoad>()> workers;
  os::Duration timeout;
  // If none responds, it waits for one to start, or for a silent one that has the query. A caller
  // that can do the work itself should not.
  bool waits = true;
  std::set<std::string> avoided_machines;  // Unless no other responds.
  // One that has what the query needs, or was planned for it, and the part of the work that it
  // would have to do. It wins a tie.
  os::Address favourite;
  double favourites_work = 1;
  // From Scheduler::probe(), a moment ago. The first try then needs no probes of its own.
  std::vector<WorkerLoad> probed;
};

class Scheduler {
 public:
  explicit Scheduler(os::Host& host) : host_(host) {}

  // The present loads of those that respond promptly, in their order. It does not throw.
  os::Task<std::vector<WorkerLoad>> probe(std::vector<WorkerLoad> workers, Urgency urgency,
                                          Bytes digest = "");

  struct Answer {
    protocol::Query::Reply reply;
    WorkerLoad worker;
    unsigned tries = 0;  // Above 1, some of the work may have been done twice.
  };
  // Throws what a worker refuses with, or kUnavailable. A worker that lacks the build which `query`
  // names is passed over, so kNotFound means that none in reach has it.
  os::Task<Answer> ask(const protocol::Query& query, WorkerChoice choice);

 private:
  class Inquiry;

  // A probe that left before one of these does not count it. Without them, a burst would all go
  // to the worker that looked best.
  struct Sent {
    os::Address worker;
    os::Time time;
    Urgency urgency;
    os::Duration work;
    Bytes digest;
  };

  os::Host& host_;
  std::list<Sent> unanswered_;
};

}  // namespace tickrec::schedule
