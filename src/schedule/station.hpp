#pragma once

#include <map>

#include "os/scope.hpp"
#include "protocol/rpc.hpp"
#include "schedule/play.hpp"
#include "schedule/queue.hpp"

namespace tickrec::schedule {

// A worker's half of the scheduler. It answers probes, plays queries in their turn, and tells their
// callers how far they have come. Equal queries are played once, for as long as any of their
// callers wants more (rule 34). It knows nothing of what is played.
class Station {
 public:
  using Reply = protocol::Query::Reply;

  struct Owner {
    // These two throw unless the caller may be served: before the work, and after it.
    std::function<os::Task<>(protocol::Caller, const protocol::Query&)> admit;
    std::function<void(const protocol::Caller&)> check;
    // From the queue's load_for().
    std::function<WorkerLoad(Urgency)> load;
    // Called in the query's turn. Both arguments outlive the task.
    std::function<os::Task<Reply>(const protocol::Query&, Play&)> work;
    // Why the plays that have begun may never end. Usually empty.
    std::function<std::string()> trouble;
  };

  // `queue` must outlive it, and it must outlive the server.
  Station(os::Host& host, Queue& queue, Owner owner);

  void serve(protocol::Server& server);
  uint64_t merged() const { return merged_; }

 private:
  struct Job;
  struct Asker;

  WorkerLoad load_for(Urgency urgency, const Bytes& digest) const;
  os::Task<Reply> answer(protocol::Caller caller, protocol::Query query);
  std::shared_ptr<Job> start(const protocol::Caller& caller, protocol::Query query, Bytes digest);
  os::Task<Reply> await_answer(std::shared_ptr<Asker> asker, os::Time gives_up);
  os::Task<protocol::StillWaiting::Reply> follow(protocol::StillWaiting waiting);
  protocol::Progress progress_of(const Asker& asker) const;
  os::Task<> supervise(std::shared_ptr<Job> job);
  os::Task<> work_on(Job& job);
  void close(Job& job);

  os::Loop& loop_;
  Queue& queue_;
  const Owner owner_;
  std::map<Bytes, std::shared_ptr<Job>> jobs_;       // Those that may be joined, by digest.
  std::map<uint64_t, std::weak_ptr<Asker>> askers_;  // By their queries' ids.
  os::Signal asked_;
  uint64_t merged_ = 0;
  os::Scope tasks_;
};

}  // namespace tickrec::schedule
