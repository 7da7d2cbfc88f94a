#include "gateway/unproved.hpp"

#include "gateway/index/mark_window.hpp"
#include "gateway/index/timing.hpp"
#include "schedule/verification.hpp"

namespace tickrec::gateway {
namespace {

// What the ledger and the gateways take in proofs beside people's changes. Gateways often name the
// same marks, so more of them may not verify more.
constexpr double kMarksEachSecond = 200;
constexpr double kMarksAtOnce = 1000;
// A person's re-run of a new mark must not share its holders' time with the mark's verification.
constexpr auto kPeoplesHeadStart = 10s;
// A build that is not sampled in this time is offered again, since its recorder may have gone.
constexpr auto kSampleTime = 2min;
constexpr uint64_t kSampleSteps = 600;  // A session is worth sampling once it has this many.
constexpr auto kBuildMemory = 24h;      // A build that no room has run for this long is new again.

// The newest wait in memory, this many in all, and the rest by their groups.
constexpr size_t kMostQueued = 50'000;
constexpr size_t kLeastQueued = 200;  // For one holder.
constexpr size_t kRefillAtOnce = 100;

bool is_unproved(const Mark& mark) {
  const bool readable =
      mark.state == protocol::MarkSummary::HELD || mark.state == protocol::MarkSummary::SHORT;
  return readable && mark.fact("proof").empty();
}

const Recorder* holder_to_verify(const Mark& mark, const std::set<RecorderId>& without_workers) {
  if (!is_unproved(mark)) return nullptr;
  const KnownHold& window = *mark.window();
  const auto rank = [&](const Copy* copy) {
    return std::tuple(without_workers.contains(copy->recorder->id), !copy->counts(),
                      schedule::rank_for(mark.id.view(), copy->recorder->id.view()));
  };
  const Copy* first = nullptr;
  for (const Copy& copy : window.copies) {
    if (!copy.recorder->up() || !copy.recorder->orders_proofs) continue;
    if (first == nullptr || rank(&copy) < rank(first)) first = &copy;
  }
  return first == nullptr ? nullptr : first->recorder;
}

}  // namespace

Unproved::Unproved(const os::Loop& clock, const Index& index, const Workers& workers)
    : clock_(clock), index_(index), workers_(workers), allowance_(kMarksEachSecond, kMarksAtOnce) {}

void Unproved::review(const Mark& mark) {
  const Recorder* holder = holder_to_verify(mark, without_workers_);
  os::Time first_seen = clock_.now();
  if (const auto old = places_.extract(mark.id)) {
    const auto queue = queues_.find(old.mapped().holder);
    queue->second.erase({old.mapped().made_unix_ms, mark.id});
    if (queue->second.empty()) queues_.erase(queue);
    first_seen = old.mapped().first_seen;
  }
  if (holder == nullptr) return;
  places_[mark.id] = {holder->id, mark.info.made_unix_ms(), first_seen};
  Queue& queue = queues_[holder->id];
  queue.emplace(mark.info.made_unix_ms(), mark.id);
  if (queue.size() <= longest_queue()) return;
  places_.erase(queue.extract(std::prev(queue.end())).value().second);
  incomplete_.insert(holder->id);
}

void Unproved::review_group(const Mark& likeness) {
  if (!is_unproved(likeness)) return;
  for (const Recorder* holder : likeness.holders()) incomplete_.insert(holder->id);
}

size_t Unproved::longest_queue() const {
  return std::max(kLeastQueued, kMostQueued / std::max(index_.fleet().size(), 1U));
}

void Unproved::refill(const Recorder& holder) {
  const auto queue = queues_.find(holder.id);
  if (queue != queues_.end() && queue->second.size() + kRefillAtOnce > longest_queue()) return;
  if (!backlogs_.contains(holder.id) && incomplete_.erase(holder.id) > 0) {
    for (const GroupId group : index_.marks().groups().select(is_unproved, &holder))
      backlogs_[holder.id].add(group);
  }
  const auto backlog = backlogs_.find(holder.id);
  if (backlog == backlogs_.end()) return;
  const std::vector<MarkId> ids = backlog->second.take(index_.marks(), kRefillAtOnce, is_unproved);
  if (backlog->second.empty()) backlogs_.erase(backlog);
  for (const MarkId& id : ids) {
    Mark spare;
    if (const Mark* mark = index_.marks().peek(id, spare)) review(*mark);
  }
}

void Unproved::name(const Recorder& holder, const protocol::WorkerNews& news,
                    protocol::WorkerNews::Reply& reply) {
  if (news.reaches_no_worker() ? without_workers_.insert(holder.id).second
                               : without_workers_.erase(holder.id) > 0) {
    const Groups& groups = index_.marks().groups();
    for (const GroupId group : groups.select(is_unproved, &holder))
      review_group(groups.likeness(group));
  }
  for (const Bytes& build : news.sampled()) {
    if (const auto found = builds_.find(build); found != builds_.end())
      found->second.next_offer = os::kNever;
  }
  if (news.wanted() == 0 || workers_.are_full()) return;
  refill(holder);
  if (const auto queue = queues_.find(holder.id); queue != queues_.end()) {
    for (const MarkId& id : name_marks(queue->second, news, reply)) {
      const Mark* const mark = index_.marks().find(id);
      mark != nullptr ? review(*mark) : review(Mark{.id = id});
    }
  }
  name_samples(holder, reply);
}

std::vector<MarkId> Unproved::name_marks(const Queue& queue, const protocol::WorkerNews& news,
                                         protocol::WorkerNews::Reply& reply) {
  std::vector<MarkId> misplaced;
  const os::Time now = clock_.now();
  std::set<Bytes> in_hand;
  for (const protocol::Unproved& unproved : news.in_hand())
    in_hand.insert(unproved.SerializeAsString());
  const bool people_are_waiting = workers_.are_people_waiting();
  for (const auto& [made_unix_ms, id] : queue) {
    if (std::cmp_greater_equal(reply.unproved_size(), news.wanted()) || allowance_.ready_at() > now)
      break;
    if (people_are_waiting && now < places_.at(id).first_seen + kPeoplesHeadStart) continue;
    const Mark* mark = index_.marks().find(id);
    // It may have become another's while it was on disk.
    const Recorder* const first =
        mark != nullptr ? holder_to_verify(*mark, without_workers_) : nullptr;
    if (first == nullptr || first->id != places_.at(id).holder) {
      misplaced.push_back(id);
      continue;
    }
    // Another holder, whose report is on its way, may come first.
    const bool lacks_reports = mark->window()->copies.size() < index_.copies();
    if (lacks_reports && now < mark->window()->first_seen + kLongestNewsLag) continue;
    protocol::Unproved unproved;
    unproved.set_mark(id.bytes());
    *unproved.mutable_window() = format::to_steps(joined_window(*mark).steps);
    if (in_hand.contains(unproved.SerializeAsString())) continue;
    allowance_.spend(now, 1);
    *reply.add_unproved() = std::move(unproved);
  }
  return misplaced;
}

void Unproved::name_samples(const Recorder& holder, protocol::WorkerNews::Reply& reply) {
  const os::Time now = clock_.now();
  for (const auto& [id, stream] : holder.streams) {
    const KnownSession* const streaming = index_.sessions().find(id);
    if (streaming == nullptr) continue;
    const KnownSession& session = *streaming;
    if (const auto known = builds_.find(session.info.build()); known != builds_.end()) {
      known->second.seen = now;
      if (now < known->second.next_offer) continue;
    }
    const StepSet kept = session.kept();
    if (kept.empty() || kept.ranges().back().count() < kSampleSteps) continue;
    builds_[session.info.build()] = {now, now + kSampleTime};
    protocol::Sample& sample = *reply.add_samples();
    *sample.mutable_session() = session.info;
    *sample.mutable_steps() = format::to_steps(kept.ranges().back());
  }
  if (now < next_forgetting_) return;
  next_forgetting_ = now + kSampleTime;
  const auto is_forgotten = [this](const RecorderId& id) {
    return index_.fleet().find(id) == nullptr;
  };
  std::erase_if(without_workers_, is_forgotten);
  std::erase_if(incomplete_, is_forgotten);
  std::erase_if(backlogs_, [&](const auto& entry) { return is_forgotten(entry.first); });
  std::erase_if(builds_, [&](const auto& build) { return now - build.second.seen > kBuildMemory; });
}

}  // namespace tickrec::gateway
