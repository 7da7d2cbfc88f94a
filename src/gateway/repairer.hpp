#pragma once

#include <deque>
#include <map>
#include <set>

#include "gateway/repair_plan.hpp"
#include "gateway/roll_call.hpp"
#include "os/host.hpp"
#include "os/scope.hpp"

namespace tickrec::gateway {

// Gives the orders that repair_plan.hpp calls for: fewest copies first, holds before unmarked log,
// and only a few to a recorder at a time, so that F8 stays fast. It looks only at what has changed.
class Repairer {
 public:
  Repairer(os::Host& host, const Index& index, const RollCall& roll_call);

  void review(const MarkId& mark) { review_at(mark, host_.loop.now()); }
  // Unmarked log is copied only on such an occasion. Otherwise repair would undo eviction.
  void replace_sessions_of(const Recorder& recorder);

  protocol::GetStatus::Repair progress() const;
  uint64_t sessions_left(const RecorderId& recorder) const;

 private:
  struct Load {
    unsigned orders = 0;
    uint64_t bytes = 0;
  };
  struct Retry {
    unsigned attempt = 0;
    os::Time not_before;
  };
  struct SessionJob {
    SessionId session;
    RecorderId lost_from;
    StepSet lost;
    unsigned orders = 0;
    Retry retry;
  };
  // Among equally urgent marks, each gateway has an order of its own. So they share the work
  // without a word to each other, since each hears of what the others have done before it gets
  // there.
  struct Turn {
    unsigned copies_left;
    uint64_t lot;
    MarkId mark;

    auto operator<=>(const Turn&) const = default;
  };
  using Queue = std::set<Turn>;

  os::Task<> run();
  void review_at(const MarkId& mark, os::Time time);
  void review_due();
  std::optional<RepairOrder> plan(const MarkId& mark);
  void start_marks(const RecorderId& actor, Queue& queue);
  void start_sessions();
  void finish_session(const SessionJob& job);
  os::Task<> send(const MarkId& mark, const RepairOrder& order);
  os::Task<> repair_mark(MarkId mark, RepairOrder::Kind kind, os::Task<bool> order);
  os::Task<> repair_session(SessionJob job, os::Task<bool> order);

  bool has_room(const RecorderId& recorder) const;
  // Counts the order against both recorders from now until it ends, and says whether it worked.
  os::Task<bool> throttled(std::set<RecorderId> recorders, uint64_t bytes, os::Task<> order);
  os::Task<bool> see_through(std::set<RecorderId> recorders, uint64_t bytes, os::Task<> order);

  os::Host& host_;
  const Index& index_;
  const RollCall& roll_call_;

  // A mark has at most one entry in the agenda, and a few in the queues.
  std::map<MarkId, os::Time> due_;
  std::set<std::pair<os::Time, MarkId>> agenda_;
  std::map<RecorderId, Queue> queues_;  // By the recorder that would be given the order.
  std::set<MarkId> running_;
  std::map<MarkId, Retry> retries_;
  std::deque<SessionJob> sessions_;
  std::map<RecorderId, uint64_t> sessions_left_;
  unsigned sessions_running_ = 0;

  std::map<RecorderId, Load> loads_;
  uint64_t lot_factor_;  // Random and odd.
  size_t zones_ = 0;
  os::Time next_balancing_;
  protocol::GetStatus::Repair totals_;
  os::Time next_complaint_;
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
