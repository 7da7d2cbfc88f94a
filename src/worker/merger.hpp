#pragma once

#include <atomic>
#include <functional>
#include <map>

#include "base/bytes.hpp"
#include "os/scope.hpp"
#include "protocol/worker.pb.h"

namespace tickrec::worker {

// Whether anyone still waits for a job.
struct Wait {
  std::atomic<bool> has_gone = false;
  // Set while cancelling the job would block the loop. It must then end by itself.
  bool is_on_a_thread = false;
};

// Does the work of equal queries once, for as long as any of their callers waits (rule 34).
class Merger {
 public:
  using Reply = protocol::Query::Reply;
  using Work = std::function<os::Task<Reply>(Wait&)>;

  struct Asker {
    uint64_t query = 0;  // If it is not 0, note_waiting() must name it every few seconds.
    os::Time gives_up = os::kNever;
  };

  explicit Merger(os::Loop& loop) : loop_(loop), tasks_(loop) {}

  // Shares the answer of a job with this digest that is under way, or else starts `work` at once.
  // An empty digest equals no other. Throws kUnavailable once the asker has gone.
  os::Task<Reply> answer(Bytes digest, Asker asker, Work work);
  void note_waiting(uint64_t query);
  bool has(const Bytes& digest) const { return jobs_.contains(digest); }
  uint64_t merged() const { return merged_; }

 private:
  struct Job {
    Job(os::Loop& loop, Bytes digest) : digest(std::move(digest)), ended(loop) {}
    const Bytes digest;
    Wait wait;
    unsigned askers = 0;
    std::optional<os::Outcome<Reply>> outcome;
    os::Signal ended;
  };
  os::Task<> supervise(std::shared_ptr<Job> job, os::Task<Reply> work);
  void close(const std::shared_ptr<Job>& job);

  os::Loop& loop_;
  std::map<Bytes, std::shared_ptr<Job>> jobs_;            // Those that may be joined.
  std::multimap<uint64_t, std::weak_ptr<int>> silences_;  // Of each query's caller, in seconds.
  uint64_t merged_ = 0;
  os::Scope tasks_;
};

}  // namespace tickrec::worker
