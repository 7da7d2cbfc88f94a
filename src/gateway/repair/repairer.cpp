#include "gateway/repair/repairer.hpp"

#include "gateway/index/timing.hpp"

namespace tickrec::gateway {
namespace {

using Kind = RepairOrder::Kind;

constexpr size_t kPlansInRound = 250;  // Requests get a turn between rounds.
// A recorder that waited for one busy target would leave about two fifths of all links idle.
constexpr int kSessionsLookedAhead = 16;
// Enough to keep every recorder busy. The rest stay on disk until their turn.
constexpr size_t kMostInHand = 10'000;
// An order's effect shows in the next inventory. Until then the same plan would be made again.
constexpr auto kReportTime = 250ms;
// A recorder that has refused a copy is offered no such one for this long, unless a mark needs it.
constexpr auto kRestWhenFull = 1s;
constexpr uint64_t kLongestOfferPauseMs = 8000;
// In an outage, last copies are copied at a rate that rooms do not notice. All are for each
// recorder that is up, and a small hold costs as much as the least.
constexpr double kPrecautionBytesEachSecond = 100'000;
constexpr double kPrecautionBytesAtOnce = 2'000'000;
constexpr double kLeastPrecautionBytes = 2'000'000;
constexpr double kMostSharers = 100;  // A larger fleet's gateway could give no more orders.
constexpr os::Duration kPrecautionPause = 10s;
constexpr size_t kMostOrdersBesideMoving = 64;  // To cold stores.
// A gateway that keeps restarting never reaches the end of a recorder's grace.
constexpr os::Duration kTimeToBeDependable = 1min;

bool is_copy(Kind kind) { return kind != Kind::kDropSpares && kind != Kind::kMoveHolds; }

bool replaces_cold_store(const RepairOrder& order, const Mark& mark) {
  return std::ranges::any_of(mark.holds, [&](const KnownHold& hold) {
    return std::ranges::count(order.holds, hold.id) > 0 && hold.has_failed_packs();
  });
}

}  // namespace

Repairer::Repairer(os::Host& host, const Index& index, const Readiness& readiness)
    : host_(host),
      index_(index),
      readiness_(readiness),
      dispatcher_(host),
      history_(host, index, dispatcher_),
      cold_mover_(
          host, index, dispatcher_,
          [this] { return readiness_.trusts_view() && running_.size() < kMostOrdersBesideMoving; }),
      precautions_(kPrecautionBytesEachSecond, kPrecautionBytesAtOnce),
      started_(host.loop.now()),
      lot_factor_(host.random() | 1),
      tasks_(host.loop) {
  tasks_.spawn(run());
}

os::Task<> Repairer::run() {
  for (bool has_moved = false;;) {
    const bool due = (!agenda_.empty() && agenda_.begin()->first <= host_.loop.now()) ||
                     (!backlog_.empty() && queued() < kMostInHand);
    const bool busy = readiness_.trusts_view() && (due || (has_moved && !queues_.empty()));
    const bool press_waits = host_.loop.now() < index_.fleet().outsized_at() + kSettle;
    co_await os::sleep(host_.loop, 2ms);
    if (!busy) co_await order_ended_.wait_for(press_waits ? 18ms : queues_.empty() ? 198ms : 50ms);
    if (!readiness_.trusts_view()) continue;
    view_trusted_ = host_.loop.now();
    // Marks that were saved while a zone was out of reach can now be spread over it.
    if (std::exchange(zones_, index_.goal().zones) < index_.goal().zones) {
      const Groups& groups = index_.marks().groups();
      for (GroupId group = 0; group < groups.limit(); ++group) {
        if (groups[group].marks > 0) review_group(groups.likeness(group));
      }
    }
    const bool is_balancing_due =
        host_.loop.now() >= balanced_at_ + kSettle || index_.fleet().outsized_at() > balanced_at_;
    if (queues_.empty() && running_.empty() && is_balancing_due) balance();
    review_backlog();
    review_due();
    has_moved = start_some();
    if (queues_.empty() && !due) history_.work();
  }
}

void Repairer::balance() {
  balanced_at_ = host_.loop.now();
  moves_ = plan_moves(index_, host_.loop.now(), balancings_++);
  for (const auto& [mark, move] : moves_) review_at(mark, host_.loop.now());
}

void Repairer::review(const Mark& mark) {
  const std::optional<unsigned> rank = repair_rank(index_, mark);
  if (!rank && !moves_.contains(mark.id) && !retries_.contains(mark.id)) {
    if (const auto due = due_.extract(mark.id)) agenda_.erase({due.mapped(), mark.id});
  } else if (rank && due_.size() >= kMostInHand && !due_.contains(mark.id)) {
    backlog_.add(mark.group, *rank);
  } else {
    review_at(mark.id, host_.loop.now());
  }
}

void Repairer::review_group(const Mark& likeness) {
  if (const std::optional<unsigned> rank = repair_rank(index_, likeness))
    backlog_.add(likeness.group, *rank);
}

void Repairer::review_backlog() {
  const os::Time now = host_.loop.now();
  const Groups& groups = index_.marks().groups();
  std::erase_if(groups_due_, [&](const auto& due) {
    const auto [group, time] = due;
    if (time <= now && group < groups.limit() && groups[group].marks > 0)
      review_group(groups.likeness(group));
    return time <= now;
  });
  if (backlog_.empty() || queued() >= kMostInHand) return;
  // Or else these would only lengthen the agenda.
  auto due = agenda_.begin();
  size_t room = kPlansInRound;
  for (; room > kPlansInRound / 10 && due != agenda_.end() && due->first <= now; ++due) --room;
  for (const MarkId& mark :
       backlog_.take(index_.marks(), room, std::bind_front(&Repairer::has_orders, this)))
    review_at(mark, now);
}

// A likeness is as old and as small as can be, so no mark of its group has an order sooner.
bool Repairer::has_orders(const Mark& likeness) {
  const RepairPlan plan = plan_repair(index_, likeness, host_.loop.now(), 0);
  if (!plan.order && plan.look_again != os::kNever) {
    os::Time& due = groups_due_.try_emplace(likeness.group, plan.look_again).first->second;
    due = std::min(due, plan.look_again);
  }
  return plan.order.has_value();
}

uint64_t Repairer::queued() const {
  uint64_t count = 0;
  for (const auto& [actor, queue] : queues_) count += queue.size();
  return count;
}

void Repairer::review_at(const MarkId& mark, os::Time time) {
  if (time == os::kNever) return;
  const auto [entry, added] = due_.try_emplace(mark, time);
  if (!added && entry->second <= time) return;
  agenda_.erase({std::exchange(entry->second, time), mark});
  agenda_.emplace(time, mark);
}

void Repairer::review_due() {
  for (size_t i = 0; i < kPlansInRound && !agenda_.empty(); ++i) {
    const auto [time, mark] = *agenda_.begin();
    if (time > host_.loop.now()) break;
    agenda_.erase(agenda_.begin());
    due_.erase(mark);
    if (const auto order = plan(mark)) {
      queues_[order->actor->id].insert_or_assign(
          {index_.marks().find(mark)->state == protocol::MarkSummary::RELEASED, order->kind,
           order->copies_left, order->batch * lot_factor_, mark},
          Planned{order->target->id, order->batch});
    }
  }
}

std::optional<RepairOrder> Repairer::plan(const MarkId& mark) {
  if (running_.contains(mark)) return std::nullopt;
  const auto found = retries_.find(mark);
  const Retry retry = found != retries_.end() ? found->second : Retry();
  if (retry.not_before > host_.loop.now()) {
    review_at(mark, retry.not_before);
    return std::nullopt;
  }
  if (index_.marks().find(mark) == nullptr) {
    retries_.erase(mark);
    return std::nullopt;
  }
  const Mark& known = *index_.marks().find(mark);
  RepairPlan plan = plan_repair(index_, known, host_.loop.now(), retry.attempt);
  // A full zone or a full bin may refuse such a copy for ever, so it holds up nothing else.
  const bool is_optional =
      plan.order && is_copy(plan.order->kind) && !is_in_need_of_copy(index_, known);
  if (is_optional && found != retries_.end()) found->second.refusals = 0;
  if (const auto move = moves_.find(mark); move != moves_.end() && (!plan.order || is_optional)) {
    if (auto order = order_for(index_, known, move->second)) return order;
  }
  for (size_t tries = 1; is_optional && plan.order && is_in_vain(*plan.order, known); ++tries) {
    const unsigned attempt = ++retries_[mark].attempt;
    if (tries == protocol::kTargetsTried) {
      review_at(mark, host_.loop.now() + kRestWhenFull +
                          1ms * static_cast<int64_t>(host_.random.below(kLongestOfferPauseMs)));
      return std::nullopt;
    }
    plan = plan_repair(index_, known, host_.loop.now(), attempt);
  }
  if (!plan.order) {
    retries_.erase(mark);
    const bool waits_with_group = due_.size() >= kMostInHand / 2 && plan.look_again != os::kNever &&
                                  !has_orders(index_.marks().groups().likeness(known.group));
    if (!waits_with_group) review_at(mark, plan.look_again);
  }
  return std::move(plan.order);
}

bool Repairer::is_in_vain(const RepairOrder& order, const Mark& mark) const {
  const auto refusal = refusals_.find({order.target->id, mark.is_binned()});
  return refusal != refusals_.end() && host_.loop.now() < refusal->second.time + kRestWhenFull &&
         order.bytes >= refusal->second.bytes / 2 && !order.target->has_room_for(order.bytes);
}

bool Repairer::is_over_budget(const RepairOrder& order, const Mark& mark) {
  const auto is_needed_anyway = [&](const KnownHold& hold) {
    return std::ranges::count(order.holds, hold.id) > 0 &&
           (hold.hoped_for().machines() < index_.copies() ||
            hold.spread().machines() >= index_.copies());
  };
  if (!index_.is_in_outage() || !is_copy(order.kind) ||
      std::ranges::any_of(mark.holds, is_needed_anyway))
    return false;
  if (precautions_.ready_at() > host_.loop.now()) return true;
  const double sharers = std::clamp<double>(index_.fleet().ring().size(), 1, kMostSharers);
  precautions_.spend(host_.loop.now(),
                     std::max<double>(order.bytes, kLeastPrecautionBytes) / sharers);
  return false;
}

bool Repairer::is_dependable() const {
  const os::Time since = host_.loop.now() - kTimeToBeDependable;
  return started_ <= since && view_trusted_ > since && !dispatcher_.is_failing();
}

// The recorders take turns, each starting as many as it can.
bool Repairer::start_some() {
  size_t plans_left = kPlansInRound;
  for (size_t turns = std::min(queues_.size(), kPlansInRound); turns > 0 && plans_left > 0;
       --turns) {
    auto turn = queues_.upper_bound(last_turn_);
    if (turn == queues_.end()) turn = queues_.begin();
    auto& [actor, queue] = *turn;
    last_turn_ = actor;
    while (plans_left > 0 && !queue.empty() && start_next(actor, queue)) --plans_left;
    if (queue.empty()) queues_.erase(turn);
  }
  return plans_left < kPlansInRound;
}

bool Repairer::start_next(const RecorderId& actor, Queue& queue) {
  const auto urgency = [](const Turn& turn) {
    return std::tuple(turn.is_binned, turn.kind, turn.copies_left);
  };
  const auto first = queue.begin();
  auto chosen = first;
  if (!start(actor, first->first)) {
    for (int looked = 0;
         chosen == first || !dispatcher_.may_take(chosen->second.target, chosen->second.batch);
         ++looked) {
      Turn last_of_session = chosen->first;
      last_of_session.mark = last_mark_id();
      chosen = queue.upper_bound(last_of_session);
      if (looked == kSessionsLookedAhead || chosen == queue.end() ||
          urgency(chosen->first) != urgency(first->first) ||
          !dispatcher_.may_order(actor, chosen->second.batch))
        return false;
    }
    if (!start(actor, chosen->first)) return false;
  }
  queue.erase(chosen);
  return true;
}

bool Repairer::start(const RecorderId& actor, const Turn& turn) {
  const MarkId& mark = turn.mark;
  const Mark* known = index_.marks().find(mark);
  if (known != nullptr && !dispatcher_.may_order(actor, known->batch())) return false;
  const std::optional<RepairOrder> order = plan(mark);  // Much may have changed while it waited.
  if (!order) return true;
  // If another gateway has done the urgent part, the rest goes to the back.
  if (order->actor->id != actor || order->kind > turn.kind) {
    review_at(mark, host_.loop.now());
    return true;
  }
  if (!dispatcher_.has_room(*order)) return false;
  if (is_over_budget(*order, *index_.marks().find(mark))) {
    review_at(mark, precautions_.ready_at() + host_.random.up_to(kPrecautionPause));
    return true;
  }
  running_.insert(mark);
  moves_.erase(mark);
  tasks_.spawn(follow(mark, order->kind, {order->target->id, turn.is_binned}, order->bytes,
                      give(mark, *order)));
  return true;
}

os::Task<os::Outcome<>> Repairer::give(const MarkId& mark, const RepairOrder& order) {
  const auto about_holds = [&](auto request) {
    request.set_mark(mark.bytes());
    for (const HoldId& hold : order.holds) request.add_holds(hold.bytes());
    return request;
  };
  if (order.kind == Kind::kDropSpares) {
    auto request = about_holds(protocol::DropSpares());
    for (const Recorder* keeper : order.keepers) *request.add_keepers() = keeper->info;
    for (const auto& [note, keepers] : order.notes) {
      protocol::DropSpares::Packed& packed = *request.add_packed();
      packed.set_note(note.bytes());
      for (const Recorder* keeper : keepers) *packed.add_keepers() = keeper->info;
    }
    return dispatcher_.give(order, request);
  }
  auto request = about_holds(protocol::CopyHolds());
  *request.mutable_to() = order.target->info;
  request.set_is_last_copy(
      std::ranges::any_of(index_.marks().find(mark)->holds, [&](const KnownHold& hold) {
        return std::ranges::count(order.holds, hold.id) > 0 && hold.standing().machines() == 0;
      }));
  // Only the target knows what other gateways are sending it, and what the mark shares there.
  if (order.kind == Kind::kMoveHolds) request.set_up_to_percent(order.up_to_percent);
  if (!request.is_last_copy() && replaces_cold_store(order, *index_.marks().find(mark)))
    request.set_up_to_percent(kRoomyPercent);
  return dispatcher_.give(order, request);
}

os::Task<> Repairer::follow(MarkId mark, Kind kind, Offer offer, uint64_t bytes,
                            os::Task<os::Outcome<>> order) {
  const os::Outcome<> done = co_await order;
  running_.erase(mark);
  if (!queues_.empty()) order_ended_.notify();
  Retry& retry = retries_[mark];
  retry.not_before = host_.loop.now() + kReportTime + index_.fleet().news_gap();
  if (!done) retry.after_failure(host_);
  if (done) retry.refusals = 0;
  if (!done && is_copy(kind) && done.error().cause() == Cause::kDiskFull) {
    ++retry.refusals;
    Refusal& last = refusals_[offer];
    const bool is_recent = host_.loop.now() < last.time + kRestWhenFull;
    last = {host_.loop.now(), is_recent ? std::min(bytes, last.bytes) : bytes};
  }
  review_at(mark, retry.not_before);
  if (done && kind == Kind::kDropSpares) ++spares_dropped_;
}

std::set<MarkId> Repairer::marks_without_room() const {
  std::set<MarkId> marks;
  for (const auto& [id, retry] : retries_) {
    if (retry.refusals < protocol::kTargetsTried) continue;
    Mark spare;
    const Mark* mark = index_.marks().peek(id, spare);
    if (mark != nullptr && is_in_need_of_copy(index_, *mark)) marks.insert(id);
  }
  return marks;
}

protocol::GetStatus::Repair Repairer::progress() const {
  protocol::GetStatus::Repair progress;
  progress.set_waiting(history_.waiting() + queued() + backlog_.marks_left(index_.marks()));
  progress.set_running(running_.size() + history_.running());
  progress.set_done(dispatcher_.done());
  progress.set_failed(dispatcher_.failed());
  progress.set_spares_dropped(spares_dropped_);
  return progress;
}

}  // namespace tickrec::gateway
