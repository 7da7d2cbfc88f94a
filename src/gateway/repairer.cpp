#include "gateway/repairer.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "base/log.hpp"
#include "gateway/timing.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

// A recorder is given no further order while it has this much in progress.
constexpr unsigned kOrdersAtOnce = 32;
constexpr uint64_t kBytesAtOnce = 16 * limits::kMiB;
constexpr unsigned kSessionsAtOnce = 8;
constexpr unsigned kOrdersForSession = 8;
constexpr size_t kReviewsInRound = 1000;  // Requests get a turn between rounds.

// An order's effect shows in the next inventory. Until then the same plan would be made again.
constexpr auto kHoldReportTime = 250ms;
constexpr auto kSessionReportTime = 1500ms;

os::Duration pause_after(unsigned failures) { return 250ms * (1U << std::min(failures, 5U)); }

// An order that outlasts this is made again, and carries on from what has already arrived.
os::Duration time_for(uint64_t bytes) { return 5s + 1ms * (bytes / (4 * limits::kKiB)); }

template <typename Reply>
os::Task<> without_reply(os::Task<Reply> call) {
  co_await call;
}

template <typename Request>
os::Task<> order(os::Host& host, const Recorder& to, const Request& request, uint64_t bytes) {
  return without_reply(protocol::call(host, to.info.address(), request, time_for(bytes)));
}

}  // namespace

Repairer::Repairer(os::Host& host, const Index& index, const RollCall& roll_call)
    : host_(host),
      index_(index),
      roll_call_(roll_call),
      lot_factor_(host.random() | 1),
      tasks_(host.loop) {
  tasks_.spawn(run());
}

os::Task<> Repairer::run() {
  for (;;) {
    const bool due = !agenda_.empty() && agenda_.begin()->first <= host_.loop.now();
    const bool busy = roll_call_.caught_up() && (due || !queues_.empty());
    co_await os::sleep(host_.loop, busy ? 5ms : 200ms);
    if (!roll_call_.caught_up()) continue;
    // Marks that were saved while a zone was out of reach can now be spread over it.
    if (std::exchange(zones_, index_.goal().zones) < index_.goal().zones) {
      for (const auto& [id, mark] : index_.marks().all()) review(id);
    }
    if (queues_.empty() && host_.loop.now() >= next_balancing_) {
      next_balancing_ = host_.loop.now() + kSettle;
      for (const MarkId& mark : marks_to_balance(index_)) review(mark);
    }
    review_due();
    for (auto& [actor, queue] : queues_) start_marks(actor, queue);
    std::erase_if(queues_, [](const auto& entry) { return entry.second.empty(); });
    if (queues_.empty() && !due) start_sessions();
  }
}

void Repairer::review_at(const MarkId& mark, os::Time time) {
  if (time == os::kNever) return;
  const auto [entry, added] = due_.try_emplace(mark, time);
  if (!added && entry->second <= time) return;
  agenda_.erase({std::exchange(entry->second, time), mark});
  agenda_.emplace(time, mark);
}

void Repairer::review_due() {
  for (size_t i = 0; i < kReviewsInRound && !agenda_.empty(); ++i) {
    const auto [time, mark] = *agenda_.begin();
    if (time > host_.loop.now()) break;
    agenda_.erase(agenda_.begin());
    due_.erase(mark);
    if (const auto order = plan(mark)) {
      const uint64_t lot = order->batch.value_or(std::hash<MarkId>()(mark)) * lot_factor_;
      queues_[order->actor->id].insert({order->copies_left, lot, mark});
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
  RepairPlan plan =
      plan_repair(index_, *index_.marks().find(mark), host_.loop.now(), retry.attempt);
  if (!plan.order) {
    retries_.erase(mark);
    review_at(mark, plan.look_again);
  }
  return std::move(plan.order);
}

void Repairer::start_marks(const RecorderId& actor, Queue& queue) {
  for (size_t i = 0; i < kReviewsInRound && !queue.empty() && has_room(actor); ++i) {
    const MarkId mark = queue.begin()->mark;
    const std::optional<RepairOrder> order = plan(mark);  // Much may have changed while it waited.
    const bool ours = order && order->actor->id == actor;
    if (ours && !has_room(order->target->id)) return;
    queue.erase(queue.begin());
    if (ours) {
      running_.insert(mark);
      os::Task<bool> sent = throttled({actor, order->target->id}, order->bytes, send(mark, *order));
      tasks_.spawn(repair_mark(mark, order->kind, std::move(sent)));
    } else if (order) {
      review(mark);
    }
  }
}

os::Task<> Repairer::send(const MarkId& mark, const RepairOrder& repair) {
  const auto about_holds = [&](auto request) {
    request.set_mark(mark.bytes());
    for (const HoldId& hold : repair.holds) request.add_holds(hold.bytes());
    return request;
  };
  if (repair.kind == RepairOrder::Kind::kCopyHolds) {
    auto request = about_holds(protocol::CopyHolds());
    *request.mutable_to() = repair.target->info;
    return order(host_, *repair.actor, request, repair.bytes);
  }
  if (repair.kind == RepairOrder::Kind::kDropSpares) {
    auto request = about_holds(protocol::DropSpares());
    for (const Recorder* keeper : repair.keepers) *request.add_keepers() = keeper->info;
    return order(host_, *repair.actor, request, 0);
  }
  return order(host_, *repair.actor, repair.records, 0);
}

os::Task<> Repairer::repair_mark(MarkId mark, RepairOrder::Kind kind, os::Task<bool> order) {
  const bool done = co_await order;
  running_.erase(mark);
  Retry& retry = retries_[mark];
  retry.not_before = host_.loop.now() + (done ? kHoldReportTime : pause_after(retry.attempt++));
  review_at(mark, retry.not_before);
  if (done && kind == RepairOrder::Kind::kDropSpares) {
    totals_.set_spares_dropped(totals_.spares_dropped() + 1);
  }
}

void Repairer::replace_sessions_of(const Recorder& recorder) {
  if (sessions_left(recorder.id) > 0) return;
  for (const SessionId& id : recorder.sessions) {
    // The marks of the same recorder are about to be queued, and go first.
    const Retry retry{.not_before = host_.loop.now() + kSettle};
    sessions_.push_back(
        {id, recorder.id, index_.sessions().find(id)->part_on(recorder)->kept, 0, retry});
    ++sessions_left_[recorder.id];
  }
}

void Repairer::start_sessions() {
  const size_t waiting = std::min(sessions_.size(), kReviewsInRound);
  for (size_t i = 0; i < waiting && sessions_running_ < kSessionsAtOnce; ++i) {
    SessionJob job = std::move(sessions_.front());
    sessions_.pop_front();
    if (job.retry.not_before > host_.loop.now()) {
      sessions_.push_back(std::move(job));
      continue;
    }
    const Session* session = index_.sessions().find(job.session);
    const bool worth_trying = session != nullptr && job.orders < kOrdersForSession;
    const auto copy = worth_trying
                          ? plan_session_repair(index_, *session, job.lost, job.retry.attempt)
                          : std::nullopt;
    if (!copy) {
      finish_session(job);
    } else if (!has_room(copy->source->id) || !has_room(copy->target->id)) {
      sessions_.push_back(std::move(job));
    } else {
      protocol::CopySession request;
      request.set_session(job.session.bytes());
      *request.mutable_steps() = format::to_steps(copy->steps);
      *request.mutable_to() = copy->target->info;
      os::Task<bool> sent = throttled({copy->source->id, copy->target->id}, copy->bytes,
                                      order(host_, *copy->source, request, copy->bytes));
      ++sessions_running_;
      tasks_.spawn(repair_session(std::move(job), std::move(sent)));
    }
  }
}

os::Task<> Repairer::repair_session(SessionJob job, os::Task<bool> order) {
  const bool done = co_await order;
  --sessions_running_;
  ++job.orders;
  Retry& retry = job.retry;
  retry.not_before = host_.loop.now() + (done ? kSessionReportTime : pause_after(retry.attempt++));
  sessions_.push_back(std::move(job));
}

void Repairer::finish_session(const SessionJob& job) {
  if (--sessions_left_.at(job.lost_from) == 0) sessions_left_.erase(job.lost_from);
}

uint64_t Repairer::sessions_left(const RecorderId& recorder) const {
  const auto left = sessions_left_.find(recorder);
  return left != sessions_left_.end() ? left->second : 0;
}

bool Repairer::has_room(const RecorderId& recorder) const {
  const auto load = loads_.find(recorder);
  return load == loads_.end() ||
         (load->second.orders < kOrdersAtOnce && load->second.bytes < kBytesAtOnce);
}

os::Task<bool> Repairer::throttled(std::set<RecorderId> recorders, uint64_t bytes,
                                   os::Task<> order) {
  for (const RecorderId& recorder : recorders) {
    ++loads_[recorder].orders;
    loads_[recorder].bytes += bytes;
  }
  return see_through(std::move(recorders), bytes, std::move(order));
}

os::Task<bool> Repairer::see_through(std::set<RecorderId> recorders, uint64_t bytes,
                                     os::Task<> order) {
  const os::Outcome<> outcome = co_await os::attempt(std::move(order));
  for (const RecorderId& recorder : recorders) {
    Load& load = loads_.at(recorder);
    load.bytes -= bytes;
    if (--load.orders == 0) loads_.erase(recorder);
  }
  if (outcome) {
    totals_.set_done(totals_.done() + 1);
  } else {
    totals_.set_failed(totals_.failed() + 1);
    if (host_.loop.now() >= next_complaint_) {
      next_complaint_ = host_.loop.now() + 1s;
      log::warning("repair failed", "error", outcome.error().what(), "so_far", totals_.failed());
    }
  }
  co_return static_cast<bool>(outcome);
}

protocol::GetStatus::Repair Repairer::progress() const {
  protocol::GetStatus::Repair progress = totals_;
  uint64_t waiting = sessions_.size();
  for (const auto& [actor, queue] : queues_) waiting += queue.size();
  progress.set_waiting(waiting);
  progress.set_running(running_.size() + sessions_running_);
  return progress;
}

}  // namespace tickrec::gateway
