#include "gateway/repair/history_repairer.hpp"

#include <algorithm>
#include <ranges>

#include "gateway/index/timing.hpp"
#include "gateway/repair/repair_plan.hpp"

namespace tickrec::gateway {
namespace {

constexpr unsigned kSessionsAtOnce = 8;
constexpr unsigned kOrdersForSession = 8;  // Unless a drain waits for it.
constexpr size_t kJobsInRound = 200;
// An order's effect shows in the next inventory. Until then the same plan would be made again.
constexpr auto kReportTime = 1500ms;
constexpr auto kRoomPollInterval = 10s;

bool counts(const KnownSession::Part& part) {
  return part.recorder->up() && !part.recorder->draining;
}

// Holders start and end at different steps, so a range may be safe though none has all of it.
StepSet steps_with_copies(const KnownSession& session, unsigned copies) {
  std::map<std::string_view, StepSet> by_machine;
  for (const KnownSession::Part& part : session.parts) {
    if (counts(part)) by_machine[part.recorder->info.machine()].add(part.kept);
  }
  return steps_in_at_least(copies, by_machine | std::views::values);
}

// A drain waits for all that its recorder has, unless that has been silent past its grace.
bool is_awaited(const Recorder* recorder) {
  return recorder != nullptr && recorder->draining && !recorder->retired &&
         recorder->presence != Presence::kGone;
}

// History is most of a recorder's bytes, and no promise hurries it.
bool may_be_rebooting(const Recorder& recorder, os::Time now) {
  return !recorder.up() && !recorder.draining && !recorder.failing &&
         now < recorder.last_up + kGraceInOutage + recorder.slowed_by;
}

StepSet short_of_copies(const Index& index, const KnownSession& session, const Loss& loss) {
  return loss.steps.without(steps_with_copies(session, index.copies()));
}

bool has_steps_to_copy(const Index& index, const KnownSession& session, const Loss& loss) {
  const StepSet wanted = short_of_copies(index, session, loss);
  return std::ranges::any_of(session.parts, [&](const KnownSession::Part& part) {
    return !wanted.within(part.kept).empty();
  });
}

Spread spread_of(const KnownSession& session, StepRange steps) {
  Spread spread;
  for (const KnownSession::Part& part : session.parts) {
    if (counts(part) && part.kept.covers(steps)) spread.add(part.recorder->info);
  }
  return spread;
}

Wish wish_for(const KnownSession& session, unsigned attempt) {
  Wish wish{.seed = std::hash<SessionId>()(session.id), .attempt = attempt};
  for (const KnownSession::Part& part : session.parts) wish.familiar.push_back(part.recorder);
  return wish;
}

std::optional<HistoryOrder> plan_copy(const Index& index, const KnownSession& session,
                                      const StepSet& wanted, bool may_evict, Wish wish) {
  for (size_t i = 0; i < session.parts.size(); ++i) {
    const KnownSession::Part& source = session.parts[(i + wish.attempt) % session.parts.size()];
    if (!source.recorder->up()) continue;
    wish.spare_bytes = may_evict ? 0 : std::max<uint64_t>(source.bytes, 1);
    const StepSet available = wanted.within(source.kept);
    for (const StepRange steps : available.ranges() | std::views::reverse) {
      if (const Recorder* target = choose_target(index, spread_of(session, steps), wish))
        return HistoryOrder{{source.recorder, target, wish.seed, source.bytes}, steps};
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<HistoryOrder> plan_history_repair(const Index& index, const KnownSession& session,
                                                const Loss& loss, unsigned attempt) {
  const StepSet wanted = short_of_copies(index, session, loss);
  Wish wish = wish_for(session, attempt);
  if (auto order = plan_copy(index, session, wanted, false, wish)) return order;
  if (loss.worth == Loss::Worth::kSpareRoom) return std::nullopt;
  const StepSet urgent = loss.worth == Loss::Worth::kSecondCopy
                             ? wanted.without(steps_with_copies(session, 2))
                             : wanted;
  wish.shuns_tight = loss.worth == Loss::Worth::kPassedOver;
  return plan_copy(index, session, urgent, true, wish);
}

void HistoryRepairer::replace(const RecorderId& recorder, const SessionId& session,
                              const Loss& loss) {
  Job& job = jobs_[{recorder, session}];
  job.loss.steps.add(loss.steps);
  job.loss.worth = std::max(job.loss.worth, loss.worth);
  job.orders = 0;
  job.extras_moved = false;
  job.delivery.reset();
  // The marks of the same recorder are about to be queued, and go first.
  job.retry.not_before = std::max(job.retry.not_before, host_.loop.now() + kSettle);
}

void HistoryRepairer::work() {
  for (size_t left = std::min(jobs_.size(), kJobsInRound); left > 0 && running_ < kSessionsAtOnce;
       --left) {
    auto next = jobs_.upper_bound(last_looked_at_);
    if (next == jobs_.end()) next = jobs_.begin();
    last_looked_at_ = next->first;
    if (!advance(next->first, next->second)) jobs_.erase(next);
  }
}

bool HistoryRepairer::advance(const Key& key, Job& job) {
  if (job.retry.not_before > host_.loop.now()) return true;
  const KnownSession* session = index_.sessions().find(key.second);
  const Recorder* from = index_.fleet().find(key.first);
  if (session == nullptr) return false;
  if (from != nullptr && may_be_rebooting(*from, host_.loop.now())) return true;
  if (!write_off_what_was_evicted(*session, job)) return true;
  const bool was_passed_over = key.first == kNobody;
  if (was_passed_over && !is_worth_keeping(*session, job)) return false;
  if (job.orders >= kOrdersForSession && !is_awaited(from)) return false;
  // While its room runs, the uplink offers again what was passed over.
  const auto order = was_passed_over && session->live()
                         ? std::nullopt
                         : plan_history_repair(index_, *session, job.loss, job.retry.attempt);
  if (!order && was_passed_over) {
    job.retry.not_before = host_.loop.now() + kRoomPollInterval;
    return true;
  }
  if (!order) return from != nullptr && finish_drain(*from, *session, job);
  if (!dispatcher_.has_room(*order)) return true;

  protocol::CopySession request;
  *request.mutable_steps() = format::to_steps(order->steps);
  give(std::move(request), *session, *order, job);
  return true;
}

// Disks that have refused these steps, or evicted them at once, may yet have room to spare.
bool HistoryRepairer::is_worth_keeping(const KnownSession& session, Job& job) const {
  if (session.live()) return true;
  if (job.loss.worth == Loss::Worth::kPassedOver &&
      (job.orders >= kOrdersForSession || !has_steps_to_copy(index_, session, job.loss))) {
    job.loss = Loss::of_all_steps(Loss::Worth::kSpareRoom);
    job.orders = 0;
  }
  return has_steps_to_copy(index_, session, job.loss);
}

// Frames, screenshots and reports are often on one recorder alone, so a drain hands them on.
bool HistoryRepairer::finish_drain(const Recorder& from, const KnownSession& session, Job& job) {
  const KnownSession::Part* part = session.part_on(from);
  if (!from.draining || part == nullptr) return false;
  const auto wait_if_awaited = [&] {
    job.retry.not_before = host_.loop.now() + kReportTime;
    return is_awaited(&from);
  };
  const bool lacks_copies = !short_of_copies(index_, session, job.loss).within(part->kept).empty();
  if (lacks_copies && wait_if_awaited()) return true;
  if (job.extras_moved) return false;
  if (!from.up()) return part->has_extras && wait_if_awaited();
  if (!from.closed()) return true;
  if (!part->has_extras) return false;
  const Wish wish = wish_for(session, job.retry.attempt);
  const Burden burden{&from, choose_target(index_, {}, wish), wish.seed, part->bytes};
  if (burden.target == nullptr) return wait_if_awaited();
  if (!dispatcher_.has_room(burden)) return true;

  protocol::CopySession request;
  *request.mutable_steps() = format::to_steps({Step(), Step(UINT64_MAX)});
  request.set_extras(true);
  give(std::move(request), session, burden, job);
  return true;
}

void HistoryRepairer::give(protocol::CopySession request, const KnownSession& session,
                           const Burden& burden, Job& job) {
  request.set_session(session.id.bytes());
  *request.mutable_to() = burden.target->info;
  ++running_;
  ++job.orders;
  job.retry.not_before = os::kNever;  // So it stays where it is.
  std::optional<Delivery> delivery;
  if (!request.extras()) delivery = {burden.target->id, format::to_range(request.steps())};
  tasks_.spawn(follow(job, delivery, dispatcher_.give(burden, request)));
}

// A copy keeps its age, so a full target may evict it at once, and would do so every time.
bool HistoryRepairer::write_off_what_was_evicted(const KnownSession& session, Job& job) const {
  const Recorder* target = job.delivery ? index_.fleet().find(job.delivery->target) : nullptr;
  if (target != nullptr && target->up()) {
    if (target->reports < job.delivery->shown_by_report) return false;
    StepSet evicted;
    evicted.add(job.delivery->steps);
    if (const KnownSession::Part* part = session.part_on(*target))
      evicted = evicted.without(part->kept);
    job.loss.steps = job.loss.steps.without(evicted);
  }
  job.delivery.reset();
  return true;
}

os::Task<> HistoryRepairer::follow(Job& job, std::optional<Delivery> delivery,
                                   os::Task<os::Outcome<>> order) {
  const bool done = static_cast<bool>(co_await order);
  --running_;
  job.retry.not_before = host_.loop.now() + kReportTime;
  if (!done) job.retry.after_failure(host_);
  if (!delivery) {
    job.extras_moved = done;
    if (done) job.retry.not_before = host_.loop.now();
  } else if (const Recorder* target = index_.fleet().find(delivery->target);
             done && target != nullptr) {
    delivery->shown_by_report = target->reports + 2;
    job.delivery = delivery;
  }
}

uint64_t HistoryRepairer::sessions_left(const RecorderId& recorder) const {
  uint64_t left = 0;
  for (auto job = jobs_.lower_bound({recorder, {}});
       job != jobs_.end() && job->first.first == recorder; ++job) {
    ++left;
  }
  return left;
}

}  // namespace tickrec::gateway
