#include "gateway/workers.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "base/text.hpp"
#include "gateway/index/timing.hpp"
#include "schedule/scheduler.hpp"

namespace tickrec::gateway {
namespace {

// A mark or a build that is not done in this time is offered again, since its worker may have died.
constexpr auto kProofTime = 2min;
// A person's re-run of a new mark must not share its holders' time with the mark's verification.
constexpr auto kPeoplesHeadStart = 10s;
constexpr size_t kMostTried = 3;  // Workers in a row: the mark itself may be the trouble.
constexpr auto kSamplingPeriod = 5s;
constexpr uint64_t kSampleSteps = 600;  // A session is worth sampling once it has this many.
constexpr auto kBuildMemory = 24h;      // A build that no room has run for this long is new again.
// In a larger fleet, workers are asked to enlist less often. One that hears nothing for 10 s takes
// itself for cut off.
constexpr size_t kEnlistsEachSecond = 100;
constexpr auto kSlowestEnlisting = 5s;

// The worker with the lowest gets the mark, so one that comes or goes moves only its own share.
uint64_t weight(uint64_t mark_hash, uint64_t worker_hash) {
  const uint64_t mixed = (mark_hash ^ worker_hash) * 0x9e3779b97f4a7c15;  // 2^64 / golden ratio.
  return (mixed ^ (mixed >> 32)) * 0x9e3779b97f4a7c15;
}

uint64_t hash_of(BytesView bytes) { return std::hash<BytesView>()(bytes); }

}  // namespace

protocol::Enlist::Reply Workers::enlist(const protocol::Enlist& request) {
  const auto [entry, added] = workers_.try_emplace(request.address(), hash_of(request.address()));
  Worker& worker = entry->second;
  if (added) deal_to(worker);
  worker.load = request.load();
  worker.trouble = printable(request.trouble().substr(0, limits::kNoteBytes));
  worker.load.set_address(request.address());
  worker.load.set_slots(request.slots());
  if (worker.load.jobs_ahead() > 0) last_person_ = clock_.now();
  last_heard_ = worker.heard = clock_.now();
  if (clock_.now() >= next_roll_call_) remove_silent_workers();
  take_back_offers();
  for (const Bytes& mark : request.dropped()) take_back_dropped(worker, MarkId(mark));

  protocol::Enlist::Reply reply;
  const std::chrono::seconds slowed_by((workers_.size() - 1) / kEnlistsEachSecond);
  worker.slowed_by = std::min(slowed_by, kSlowestEnlisting - kHeartbeat);
  reply.set_heartbeat_ms(static_cast<uint32_t>((kHeartbeat + worker.slowed_by) / 1ms));
  reply.mutable_revoked_tokens()->Add(index_.revoked_tokens().begin(),
                                      index_.revoked_tokens().end());
  reply.mutable_revoked_certificates()->Add(index_.revoked_certificates().begin(),
                                            index_.revoked_certificates().end());
  for (const Bytes& build : request.sampled()) {
    if (const auto found = sampled_builds_.find(build); found != sampled_builds_.end())
      found->second.next_offer = os::kNever;
  }
  const bool is_time_to_sample = clock_.now() >= next_sampling_;
  if (request.wanted() == 0 || (worker.unproved.empty() && !is_time_to_sample)) return reply;
  // Until then, marks that have been proved seem not to be. It is asked last, since it may look at
  // every recorder.
  if (index_.yet_to_be_upgraded() != nullptr) return reply;
  offer_marks(worker, request.wanted(), reply);
  if (is_time_to_sample) offer_samples(reply);
  return reply;
}

void Workers::warn(protocol::GetStatus::Reply& status) const {
  for (const auto& [address, worker] : workers_) {
    if (is_up(worker) && !worker.trouble.empty())
      status.add_warnings(fmt::format("the worker at {}: {}", printable(address), worker.trouble));
  }
}

void Workers::deal_to(Worker& newcomer) {
  for (auto& [id, mark] : unproved_) {
    const uint64_t hash = hash_of(id.view());
    if (!mark.on_offer &&
        (mark.owner == nullptr || weight(hash, newcomer.hash) < weight(hash, mark.owner->hash)))
      hand_to(&newcomer, id, mark);
  }
}

void Workers::remove_silent_workers() {
  next_roll_call_ = clock_.now() + kHeartbeat;
  std::vector<MarkId> orphans;
  std::erase_if(workers_, [&](const auto& entry) {
    if (is_up(entry.second)) return false;
    for (const auto& [made, id] : entry.second.unproved) orphans.push_back(id);
    return true;
  });
  for (const MarkId& id : orphans) {
    Unproved& mark = unproved_.at(id);
    mark.owner = nullptr;
    deal(id, mark);
  }
}

void Workers::deal(const MarkId& id, Unproved& mark) {
  const auto weigh = [&](const auto& entry) {
    return std::pair(std::ranges::count(mark.tried, entry.second.hash),
                     weight(hash_of(id.view()), entry.second.hash));
  };
  const auto best = std::ranges::min_element(workers_, {}, weigh);
  hand_to(best == workers_.end() ? nullptr : &best->second, id, mark);
}

void Workers::hand_to(Worker* worker, const MarkId& id, Unproved& mark) {
  if (mark.owner != nullptr) mark.owner->unproved.erase({mark.made_unix_ms, id});
  mark.owner = worker;
  if (worker != nullptr) worker->unproved.emplace(mark.made_unix_ms, id);
}

void Workers::take_back_offers() {
  for (; !offers_.empty() && offers_.front().first <= clock_.now(); offers_.pop_front()) {
    const auto found = unproved_.find(offers_.front().second);
    if (found == unproved_.end() || found->second.offered + kProofTime > clock_.now()) continue;
    if (std::exchange(found->second.on_offer, false)) deal(found->first, found->second);
  }
}

// Once all have tried it, it waits for its offer to run out.
void Workers::take_back_dropped(const Worker& worker, const MarkId& id) {
  const auto found = unproved_.find(id);
  if (found == unproved_.end()) return;
  Unproved& mark = found->second;
  if (!mark.on_offer || mark.tried.back() != worker.hash ||
      mark.tried.size() >= std::min(workers_.size(), kMostTried))
    return;
  mark.on_offer = false;
  deal(id, mark);
}

void Workers::offer_marks(Worker& worker, unsigned wanted, protocol::Enlist::Reply& reply) {
  const bool people_are_waiting = last_person_ > clock_.now() - kSilence;
  for (auto next = worker.unproved.begin(); wanted > 0 && next != worker.unproved.end();) {
    const MarkId id = next++->second;
    Unproved& mark = unproved_.at(id);
    if (people_are_waiting && clock_.now() < mark.first_seen + kPeoplesHeadStart) continue;
    --wanted;
    hand_to(nullptr, id, mark);
    mark.on_offer = true;
    mark.offered = clock_.now();
    if (mark.tried.size() >= std::min(workers_.size(), kMostTried)) mark.tried.clear();
    mark.tried.push_back(worker.hash);
    offers_.emplace_back(clock_.now() + kProofTime, id);
    reply.add_unproved(id.bytes());
  }
}

void Workers::offer_samples(protocol::Enlist::Reply& reply) {
  const os::Time now = clock_.now();
  next_sampling_ = now + kSamplingPeriod;
  for (const Recorder* recorder : index_.fleet().ring()) {
    for (const auto& [id, stream] : recorder->streams) {
      const KnownSession& session = *index_.sessions().find(id);
      if (const auto sampled = sampled_builds_.find(session.info.build());
          sampled != sampled_builds_.end()) {
        sampled->second.seen = now;
        if (now < sampled->second.next_offer) continue;
      }
      const StepSet kept = session.kept();
      if (kept.empty() || kept.ranges().back().count() < kSampleSteps) continue;
      sampled_builds_[session.info.build()] = {now, now + kProofTime};
      protocol::Enlist::Sample& sample = *reply.add_samples();
      *sample.mutable_session() = session.info;
      *sample.mutable_steps() = format::to_steps(kept.ranges().back());
    }
  }
  std::erase_if(sampled_builds_,
                [&](const auto& build) { return now - build.second.seen > kBuildMemory; });
}

std::vector<protocol::WorkerLoad> Workers::list() const {
  std::vector<protocol::WorkerLoad> loads;
  for (const auto& [address, worker] : workers_) {
    if (is_up(worker)) loads.push_back(worker.load);
  }
  return loads;
}

os::Address Workers::verifier_of(BytesView mark) const {
  const auto best = std::ranges::min_element(workers_, {}, [&](const auto& entry) {
    return std::pair(!is_up(entry.second), weight(hash_of(mark), entry.second.hash));
  });
  return best != workers_.end() && is_up(best->second) ? best->first : "";
}

bool Workers::is_up(const os::Address& address) const {
  const auto found = workers_.find(address);
  return found != workers_.end() && is_up(found->second);
}

os::Address Workers::next_after(const os::Address& address) const {
  if (workers_.empty()) return "";
  const auto next = workers_.upper_bound(address);
  return (next == workers_.end() ? workers_.begin() : next)->first;
}

bool Workers::any_expected() const { return clock_.now() < last_heard_ + schedule::kWorkerReturn; }

void Workers::review(const Mark& mark) {
  diverged_builds_.review(mark);
  const bool readable =
      mark.state == protocol::MarkSummary::HELD || mark.state == protocol::MarkSummary::SHORT;
  if (readable && mark.fact("proof").empty()) {
    const auto [entry, added] =
        unproved_.try_emplace(mark.id, Unproved{mark.info.made_unix_ms(), clock_.now()});
    Unproved& unproved = entry->second;
    const bool turned_down = mark.has_void_proof() && !std::exchange(unproved.is_recheck, true);
    if (turned_down) unproved.on_offer = false;
    if (added || turned_down) deal(mark.id, unproved);
  } else if (const auto found = unproved_.find(mark.id); found != unproved_.end()) {
    hand_to(nullptr, mark.id, found->second);
    unproved_.erase(found);
  }
}

bool Workers::is_up(const Worker& worker) const {
  return clock_.now() - worker.heard < kSilence + worker.slowed_by;
}

}  // namespace tickrec::gateway
