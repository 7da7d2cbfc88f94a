#pragma once

#include <functional>
#include <list>
#include <set>
#include <vector>

#include "schedule/course.hpp"
#include "schedule/queue.hpp"

// The one way to have something played, by the workers that will finish it first, while workers
// slow down, stop, die, freeze and restart (rules 34 and 42). It runs in whoever asks, so there is
// no server to lose. A play changes nothing, so it can be done twice. docs/internals/scheduler.md
// describes the whole.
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
  // One that has what the query needs, and the part of the work that it would have to do. It wins a
  // tie.
  os::Address favourite;
  double favourites_work = 1;
  // From Scheduler::probe(), a moment ago. The first try then needs no probes of its own.
  std::vector<WorkerLoad> probed;
};

// Work that comes in segments. A play begins with one, and goes on with the next until it is cut.
// A play from the first segment may also end by itself, and its reply is then the whole answer. Any
// other that ends early has failed, for which see Course.
struct Job {
  std::vector<Segment> segments;
  os::Duration time_for_a_step{};
  // A person waits for it, though it gives way to others at the workers. So it is hedged too.
  bool is_awaited = false;
  size_t most_plays = SIZE_MAX;  // At once, but for those that replace or race another.
  // Query::play for one that is meant for the segments from `first` to before `end`. If this is
  // null, there is one segment, and the query has all.
  std::function<Bytes(size_t first, size_t end)> play;
  // If it is set: the further segments with which plays can begin, once they can. Nothing waits
  // for it.
  std::function<os::Task<std::vector<size_t>>()> later_starts;
  // If it is set, it is told now and then about how many steps are done. It may throw.
  std::function<void(uint64_t steps)> on_progress;
  // If it is set, it is told of each play's Progress::news, whether or not that has changed.
  std::function<void(const Bytes&)> on_news;
  // If it is set, it is asked now and then. Once it says no, the plays are withdrawn, and the job
  // fails.
  std::function<bool()> is_wanted;
};

// A play that some worker took on.
struct Played {
  WorkerLoad worker;
  size_t first = 0;
  size_t unfinished = SIZE_MAX;  // The segment that it was meant to finish next, if any.
  os::Time sent;
  // As far as the worker has said.
  std::optional<os::Time> started;
  std::optional<os::Time> opened;
  os::Time ended;
  os::Duration cpu{};
  bool was_withdrawn_unbegun = false;
};

struct Dealt {
  std::vector<Played> plays;
  // Either every segment up to any that ends the job, joined as rule 33 demands,
  std::vector<Course::Finished> segments;
  // or the reply of a play from the first.
  std::optional<protocol::Query::Reply> whole;
  size_t whole_play = 0;
};

class Scheduler {
 public:
  explicit Scheduler(os::Host& host) : host_(host) {}

  // The present loads of those that respond promptly, in their order. It does not throw.
  os::Task<std::vector<WorkerLoad>> probe(std::vector<WorkerLoad> workers, Urgency urgency,
                                          Bytes digest = "");

  // The same for a few of them, for a person's job that is about to be known.
  os::Task<std::vector<WorkerLoad>> probe_first(std::vector<WorkerLoad> workers);

  // It starts at once with one play, and adds others while they gain time and cores are free. Those
  // are meant to take at most the job's own processor time again, and half a second.
  // Throws what a worker refuses with, or kUnavailable. A worker that lacks the build which `query`
  // names is passed over, so kNotFound means that none in reach has it.
  os::Task<Dealt> deal(const protocol::Query& query, Job job, WorkerChoice choice);

  struct Answer {
    protocol::Query::Reply reply;
    WorkerLoad worker;
    unsigned tries = 0;  // Above 1, some of the work may have been done twice.
  };
  // The same for a query that cannot be split.
  os::Task<Answer> ask(const protocol::Query& query, WorkerChoice choice,
                       std::function<void(const Bytes&)> on_news = nullptr);

 private:
  friend class Scout;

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

// The job of a query that cannot be split.
Job in_one_piece(const protocol::Query& query);

}  // namespace tickrec::schedule
