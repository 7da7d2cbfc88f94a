#include "gateway/workers.hpp"

#include <algorithm>

#include "gateway/timing.hpp"

namespace tickrec::gateway {
namespace {

constexpr auto kProofTime = 2min;
constexpr auto kSamplingPeriod = 5s;
constexpr size_t kMarksLookedAt = 2000;
constexpr uint64_t kSampleSteps = 600;  // A session is worth sampling once it has this many.

}  // namespace

protocol::Enlist::Reply Workers::enlist(const protocol::Enlist& request) {
  std::erase_if(workers_, [&](const auto& entry) { return !is_up(entry.second); });
  workers_[request.address()] = {request.slots(), clock_.now()};
  protocol::Enlist::Reply reply;
  reply.mutable_revoked_tokens()->Add(index_.revoked_tokens().begin(),
                                      index_.revoked_tokens().end());
  offer_marks(request, reply);
  if (request.wanted() > 0 && clock_.now() >= next_sampling_) offer_samples(reply);
  return reply;
}

void Workers::offer_marks(const protocol::Enlist& request, protocol::Enlist::Reply& reply) {
  size_t looked_at = 0;
  for (auto& [key, not_before] : unproved_) {
    if (static_cast<unsigned>(reply.unproved_size()) == request.wanted()) break;
    if (not_before > clock_.now()) continue;
    if (++looked_at > kMarksLookedAt) break;
    if (ranked_for(key.second.view()).front() != request.address()) continue;
    reply.add_unproved(key.second.bytes());
    not_before = clock_.now() + kProofTime;
  }
}

void Workers::offer_samples(protocol::Enlist::Reply& reply) {
  next_sampling_ = clock_.now() + kSamplingPeriod;
  for (const Recorder* recorder : index_.fleet().ring()) {
    for (const auto& [id, stream] : recorder->streams) {
      const Session& session = *index_.sessions().find(id);
      if (sampled_builds_.contains(session.info.build())) continue;
      const StepSet kept = session.kept();
      if (kept.empty() || kept.ranges().back().count() < kSampleSteps) continue;
      sampled_builds_.insert(session.info.build());
      protocol::Enlist::Sample& sample = *reply.add_samples();
      *sample.mutable_session() = session.info;
      *sample.mutable_steps() = format::to_steps(kept.ranges().back());
    }
  }
}

protocol::ListWorkers::Reply Workers::list() const {
  protocol::ListWorkers::Reply reply;
  for (const auto& [address, worker] : workers_) {
    if (!is_up(worker)) continue;
    protocol::ListWorkers::Worker& listed = *reply.add_workers();
    listed.set_address(address);
    listed.set_slots(worker.slots);
  }
  return reply;
}

std::vector<os::Address> Workers::ranked_for(BytesView key) const {
  std::map<size_t, os::Address> by_weight;
  for (const auto& [address, worker] : workers_) {
    if (is_up(worker)) by_weight[std::hash<Bytes>()(Bytes(key) + address)] = address;
  }
  std::vector<os::Address> ranked;
  ranked.reserve(by_weight.size());
  for (auto& [weight, address] : by_weight) ranked.push_back(std::move(address));
  return ranked;
}

void Workers::review(const Mark& mark) {
  const std::pair key(mark.info.made_unix_ms(), mark.id);
  const bool readable =
      mark.state == protocol::MarkSummary::HELD || mark.state == protocol::MarkSummary::SHORT;
  if (readable && mark.fact("proof").empty()) {
    if (unproved_ids_.insert(mark.id).second) unproved_.try_emplace(key);
  } else if (unproved_ids_.erase(mark.id) > 0) {
    unproved_.erase(key);
  }
}

bool Workers::is_up(const Worker& worker) const { return clock_.now() - worker.heard < kSilence; }

}  // namespace tickrec::gateway
