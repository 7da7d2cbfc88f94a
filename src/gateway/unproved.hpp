#pragma once

#include <unordered_map>

#include "gateway/workers.hpp"
#include "os/allowance.hpp"

namespace tickrec::gateway {

// Tells each holder which of its marks lack a proof, and which of its live sessions are of a build
// that has yet to be sampled. The holders see to the rest.
//
// A mark is its first holder's, among those that are up and reach a worker. All gateways agree on
// that without a word, and none remembers what it has said.
class Unproved {
 public:
  Unproved(const os::Loop& clock, const Index& index, const Workers& workers);

  // Call it whenever the mark has changed.
  void review(const Mark& mark);
  void review_group(const Mark& likeness);
  void name(const Recorder& holder, const protocol::WorkerNews& news,
            protocol::WorkerNews::Reply& reply);

 private:
  // Newest first.
  using Queue = std::set<std::pair<int64_t, MarkId>, std::greater<>>;

  struct Place {
    RecorderId holder;
    int64_t made_unix_ms = 0;
    os::Time first_seen;
  };
  struct Build {
    os::Time seen;                     // When a room was last running it.
    os::Time next_offer = os::kNever;  // If it has not been sampled by then.
  };

  size_t longest_queue() const;
  void refill(const Recorder& holder);
  // Returns those that it has found not to belong in that queue.
  std::vector<MarkId> name_marks(const Queue& queue, const protocol::WorkerNews& news,
                                 protocol::WorkerNews::Reply& reply);
  void name_samples(const Recorder& holder, protocol::WorkerNews::Reply& reply);

  const os::Loop& clock_;
  const Index& index_;
  const Workers& workers_;
  std::unordered_map<MarkId, Place> places_;
  std::map<RecorderId, Queue> queues_;
  std::set<RecorderId> incomplete_;  // Their queues may lack marks that their backlogs lack too.
  std::map<RecorderId, Backlog> backlogs_;
  std::set<RecorderId> without_workers_;
  os::Allowance allowance_;
  std::map<Bytes, Build> builds_;
  os::Time next_forgetting_;
};

}  // namespace tickrec::gateway
