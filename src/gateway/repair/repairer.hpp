#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "gateway/index/readiness.hpp"
#include "gateway/repair/balance.hpp"
#include "gateway/repair/cold_mover.hpp"
#include "gateway/repair/history_repairer.hpp"

namespace tickrec::gateway {

// Gives the orders that repair_plan.hpp and balance.hpp call for: the most urgent first, and
// holds before unmarked log. It looks only at what has changed.
class Repairer {
 public:
  Repairer(os::Host& host, const Index& index, const Readiness& readiness);

  void review(const Mark& mark);
  void review_group(const Mark& likeness);
  HistoryRepairer& history() { return history_; }
  const HistoryRepairer& history() const { return history_; }
  protocol::GetStatus::Repair progress() const;
  // Whether it has shown that it sees to marks that are short, so that recorders need not count.
  bool is_dependable() const;
  // They need a copy, which every recorder that was tried has refused. Repair goes on trying.
  std::set<MarkId> marks_without_room() const;

 private:
  // Among equally urgent marks, each gateway takes the sessions in an order of its own. So they
  // share the work without a word to each other, since each hears of what the others have done
  // before it gets there.
  struct Turn {
    bool is_binned;
    RepairOrder::Kind kind;
    unsigned copies_left;
    uint64_t lot;
    MarkId mark;

    auto operator<=>(const Turn&) const = default;
  };
  struct Planned {
    RecorderId target;
    size_t batch;
  };
  using Queue = std::map<Turn, Planned>;
  // To whom, and whether of a released mark: a live one may find room where that finds none.
  using Offer = std::pair<RecorderId, bool>;
  struct Refusal {
    os::Time time = os::Time::min();
    uint64_t bytes = 0;  // The least that it has refused lately.
  };

  os::Task<> run();
  void balance();
  void review_at(const MarkId& mark, os::Time time);
  void review_due();
  void review_backlog();
  // Whether its marks may have orders now. If not, it comes back to the backlog when they may.
  bool has_orders(const Mark& likeness);
  uint64_t queued() const;
  std::optional<RepairOrder> plan(const MarkId& mark);
  // Its target has just refused a copy that was not much larger, and still reports no room.
  bool is_in_vain(const RepairOrder& order, const Mark& mark) const;
  // Whether an order that only an outage calls for must wait.
  bool is_over_budget(const RepairOrder& order, const Mark& mark);
  // False if every mark that it looked at must wait.
  bool start_some();
  // The first, or else one as urgent that need not wait for its target. False if there is none.
  bool start_next(const RecorderId& actor, Queue& queue);
  // False if the mark must wait for a recorder, and keep its place.
  bool start(const RecorderId& actor, const Turn& turn);
  os::Task<os::Outcome<>> give(const MarkId& mark, const RepairOrder& order);
  os::Task<> follow(MarkId mark, RepairOrder::Kind kind, Offer offer, uint64_t bytes,
                    os::Task<os::Outcome<>> order);

  os::Host& host_;
  const Index& index_;
  const Readiness& readiness_;
  Dispatcher dispatcher_;
  HistoryRepairer history_;
  ColdMover cold_mover_;

  // A mark has at most one entry in the agenda, and a few in the queues.
  std::unordered_map<MarkId, os::Time> due_;
  std::set<std::pair<os::Time, MarkId>> agenda_;
  // Past a limit, and after a change that many share, marks wait by their groups.
  Backlog backlog_;
  std::map<GroupId, os::Time> groups_due_;
  std::map<RecorderId, Queue> queues_;  // By the recorder that would be given the order.
  RecorderId last_turn_;
  std::set<MarkId> running_;
  std::unordered_map<MarkId, Retry> retries_;
  std::map<Offer, Refusal> refusals_;  // The last of each, for lack of room.
  Moves moves_;                        // Each is tried once.

  os::Allowance precautions_;  // In bytes for each recorder that is up.
  const os::Time started_;
  os::Time view_trusted_ = os::Time::min();
  uint64_t lot_factor_;  // Random and odd.
  size_t zones_ = 0;
  os::Time balanced_at_;
  size_t balancings_ = 0;
  uint64_t spares_dropped_ = 0;
  os::Signal order_ended_{host_.loop};
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
