#pragma once

#include <map>
#include <optional>

#include "gateway/index/index.hpp"
#include "gateway/repair/dispatcher.hpp"
#include "os/scope.hpp"

namespace tickrec::gateway {

struct HistoryOrder : Burden {
  StepRange steps;
};

// A copy of the newest of the lost steps that are still kept, but on too few machines.
std::optional<HistoryOrder> plan_history_repair(const Index& index, const KnownSession& session,
                                                const Loss& loss, unsigned attempt);

// Copies unmarked log and bases, but only those that were lost or passed over. Otherwise it would
// undo eviction. A drain also moves what clients sent, and reports.
class HistoryRepairer {
 public:
  HistoryRepairer(os::Host& host, const Index& index, Dispatcher& dispatcher)
      : host_(host), index_(index), dispatcher_(dispatcher), tasks_(host.loop) {}

  void replace(const RecorderId& recorder, const SessionId& session, const Loss& loss);
  // Gives some orders. Call it a few times a second, while no mark is waiting.
  void work();

  uint64_t waiting() const { return jobs_.size() - running_; }
  uint64_t running() const { return running_; }
  uint64_t sessions_left(const RecorderId& recorder) const;

 private:
  using Key = std::pair<RecorderId, SessionId>;  // Who lost it, or kNobody.
  // The last order that was carried out, until its target has said what it kept.
  struct Delivery {
    RecorderId target;
    StepRange steps;
    uint64_t shown_by_report = 0;
  };
  struct Job {
    Loss loss;
    unsigned orders = 0;
    bool extras_moved = false;
    Retry retry;
    std::optional<Delivery> delivery;
  };

  // False if the job is over.
  bool advance(const Key& key, Job& job);
  // False if that is not known yet.
  bool write_off_what_was_evicted(const KnownSession& session, Job& job) const;
  // Of a job for steps that were passed over. It may lower what they are worth.
  bool is_worth_keeping(const KnownSession& session, Job& job) const;
  // As advance(), when no copy of the log can be ordered.
  bool finish_drain(const Recorder& from, const KnownSession& session, Job& job);
  void give(protocol::CopySession request, const KnownSession& session, const Burden& burden,
            Job& job);
  // Extras have no `delivery`, since no report shows them.
  os::Task<> follow(Job& job, std::optional<Delivery> delivery, os::Task<os::Outcome<>> order);

  os::Host& host_;
  const Index& index_;
  Dispatcher& dispatcher_;
  std::map<Key, Job> jobs_;
  Key last_looked_at_;
  unsigned running_ = 0;
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
