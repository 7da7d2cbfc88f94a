#include "recorder/workers/verifier.hpp"

#include <algorithm>
#include <array>

#include "base/log.hpp"
#include "protocol/heartbeat.hpp"
#include "protocol/rpc.hpp"
#include "schedule/verification.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using protocol::Verify;
using protocol::WorkerLoad;

// At the whole pace.
constexpr double kMostAtOnce = 32;
constexpr os::Duration kGap = 10ms;
constexpr os::Duration kTimeout = schedule::kLongestVerifyAnswer + 3s;
// Enough to last a quick worker until the next report.
constexpr size_t kReadyForEachRunning = 4;
constexpr size_t kMostJobs = 1024;
constexpr os::Duration kJobMemory = 30min;
// For a proof to reach the ledger, and from there every gateway.
constexpr os::Duration kTimeToEnrol = 2 * protocol::kSlowestHeartbeat;
constexpr os::Duration kBusyPause = 2s;
constexpr os::Duration kSilentPause = 10s;
constexpr size_t kMostTried = 3;  // Workers in a row: the mark itself may be the trouble.
// After so many calls in a row have failed, it leaves its marks to others for a while.
constexpr unsigned kUnansweredToStandBack = 2;
constexpr os::Duration kStandingBack = 2min;
constexpr size_t kMostSampled = 32;
// First for a checkpoint that is on its way, and then for one that the room has yet to cut.
constexpr std::array<os::Duration, 2> kWaitsForACheckpoint = {5s, 75s};

}  // namespace

Verifier::Verifier(os::Host& host, Owner owner)
    : host_(host), owner_(std::move(owner)), changed_(host.loop), tasks_(host.loop) {
  tasks_.spawn(keep_ordering());
}

void Verifier::tell(protocol::WorkerNews& news) {
  forget_old();
  const os::Time now = host_.loop.now();
  news.set_reaches_no_worker(unanswered_ >= kUnansweredToStandBack &&
                             now < last_unanswered_ + kStandingBack);
  const size_t enough = kReadyForEachRunning * (running_ + 1);
  if (jobs_.size() < kMostJobs && ready_.size() < enough) news.set_wanted(enough - ready_.size());
  for (const auto& [key, job] : jobs_) {
    if (job.order.has_unproved() && now < job.rests_until)
      *news.add_in_hand() = job.order.unproved();
  }
  for (protocol::Proof& proof : std::exchange(untold_, {})) *news.add_proofs() = std::move(proof);
  if (now < sampled_told_until_) news.mutable_sampled()->Assign(sampled_.begin(), sampled_.end());
}

void Verifier::hear(const protocol::WorkerNews::Reply& reply) {
  Verify order;
  for (const protocol::Unproved& unproved : reply.unproved()) {
    if (unproved.mark().size() != MarkId::kSize) continue;
    *order.mutable_unproved() = unproved;
    take(schedule::subject_of(order), order);
  }
  for (const protocol::Sample& sample : reply.samples()) {
    *order.mutable_sample() = sample;
    if (std::ranges::count(sampled_, sample.session().build()) > 0) {
      sampled_told_until_ = host_.loop.now() + kTimeToEnrol;
    } else {
      take(schedule::subject_of(order), order);
    }
  }
}

// Every gateway names the same marks.
void Verifier::take(const Bytes& key, Verify order) {
  if (jobs_.size() >= kMostJobs && !jobs_.contains(key)) return;
  Job& job = jobs_[key];
  if (host_.loop.now() < job.rests_until) return;
  if (job.proof) {  // Its gateway may have stopped.
    untold_.push_back(*std::exchange(job.proof, {}));
    job.rests_until = host_.loop.now() + kTimeToEnrol + job.backoff.next(host_.random);
    return owner_.on_news(false);
  }
  job.order = std::move(order);
  job.rests_until = os::kNever;
  ready_.push_back(key);
  changed_.notify();
}

// One that has its proof is soon named again, if ever. One that has failed keeps its back-off.
void Verifier::forget_old() {
  const os::Time now = host_.loop.now();
  std::erase_if(jobs_, [&](const auto& entry) {
    const Job& job = entry.second;
    const bool is_kept_briefly = job.proof || jobs_.size() > kMostJobs / 2;
    return job.rests_until < now - (is_kept_briefly ? kTimeToEnrol : kJobMemory);
  });
  std::erase_if(at_workers_, [&](const auto& entry) {
    return entry.second.jobs == 0 && entry.second.left_until <= now;
  });
}

os::Task<> Verifier::keep_ordering() {
  for (;;) {
    while (ready_.empty() || running_ >= kMostAtOnce * host_.budget.pace())
      co_await changed_.wait();
    Job& job = jobs_.at(ready_.front());
    const std::optional<os::Address> worker = choose_worker(job);
    if (!worker) {
      co_await changed_.wait_for(protocol::kHeartbeat);
      continue;
    }
    TICKREC_ASSERT(!job.is_running);  // Rule 39.
    job.is_running = true;
    ++running_;
    ++at_workers_[*worker].jobs;
    tasks_.spawn(order(std::move(ready_.front()), *worker));
    ready_.pop_front();
    co_await os::sleep(host_.loop, host_.budget.paced(kGap));
  }
}

std::optional<os::Address> Verifier::choose_worker(const Job& job) {
  const os::Time now = host_.loop.now();
  const auto is_untried = [&](const WorkerLoad& worker) {
    return std::ranges::count(job.tried, worker.address()) == 0;
  };
  // One more than it runs, so that it never waits for the next.
  const auto has_room = [&](const WorkerLoad& worker) {
    const auto at = at_workers_.find(worker.address());
    return at == at_workers_.end() ||
           (at->second.left_until <= now &&
            at->second.jobs <= schedule::verifying_slots(worker.slots()));
  };
  std::vector<WorkerLoad> workers = owner_.near_workers();
  const auto near = std::ranges::find_if(
      workers, [&](const WorkerLoad& worker) { return is_untried(worker) && has_room(worker); });
  if (near != workers.end()) return near->address();
  if (std::ranges::any_of(workers, is_untried) && !owner_.is_fleet_small()) return std::nullopt;

  if (now >= all_workers_until_) {
    all_workers_ = owner_.all_workers();
    all_workers_until_ = now + protocol::kHeartbeat;
  }
  const bool has_tried_all = std::ranges::none_of(all_workers_, is_untried);
  std::optional<std::pair<uint64_t, os::Address>> best;
  for (const WorkerLoad& worker : all_workers_) {
    if (!has_room(worker) || !(has_tried_all || is_untried(worker))) continue;
    const BytesView subject =
        job.order.has_sample() ? job.order.sample().session().build() : job.order.unproved().mark();
    const std::pair ranked(schedule::rank_for(subject, worker.address()), worker.address());
    if (!best || ranked < *best) best = ranked;
  }
  return best ? std::optional(best->second) : std::nullopt;
}

os::Task<> Verifier::order(Bytes key, os::Address worker) {
  Job& job = jobs_.at(key);
  if (job.attempts > 0) co_await host_.budget.wait_to_retry();
  Verify order = job.order;
  // After two failures this copy may be the trouble, so the worker looks for all.
  if (order.has_unproved() && !order.explains() && job.attempts < 2)
    *order.mutable_located() = owner_.locate(MarkId(order.unproved().mark()));
  auto reply = co_await os::attempt(see_through(std::move(order), worker));
  job.is_running = false;
  --running_;
  --at_workers_.at(worker).jobs;
  if (!reply) {
    note_failure(job, worker, reply.error());
  } else if (reply->state() == Verify::Reply::BUSY) {
    at_workers_.at(worker).left_until = host_.loop.now() + kBusyPause;
    ready_.push_front(key);
  } else {
    note_result(key, job, std::move(*reply));
  }
  changed_.notify();
}

os::Task<Verify::Reply> Verifier::see_through(Verify order, os::Address worker) {
  for (;;) {
    auto reply =
        co_await os::attempt(protocol::call(host_, worker, order, kTimeout, os::Lane::kUpkeep));
    unanswered_ = reply ? 0 : unanswered_ + 1;
    if (reply && reply->state() == Verify::Reply::WORKING) continue;
    if (!reply) {
      last_unanswered_ = host_.loop.now();
      // An older worker knows no such call.
      const bool is_older = reply.error().cause() == Cause::kInvalid;
      at_workers_.at(worker).left_until = host_.loop.now() + (is_older ? 1min : kSilentPause);
    }
    if (!reply->failure().empty()) fail(Cause::kUnavailable, "{}", reply->failure());
    co_return std::move(*reply);
  }
}

void Verifier::note_failure(Job& job, const os::Address& worker, const Error& error) {
  log::debug("a verification failed", "worker", worker, "why", error.what());
  ++job.attempts;
  if (job.tried.size() == kMostTried) job.tried.clear();
  job.tried.push_back(worker);
  job.rests_until = host_.loop.now() + job.backoff.next(host_.random);
}

void Verifier::note_result(const Bytes& key, Job& job, Verify::Reply reply) {
  const os::Time now = host_.loop.now();
  job.rests_until = now + kTimeToEnrol;
  if (job.order.has_sample()) {
    if (sampled_.size() == kMostSampled) sampled_.pop_front();
    sampled_.push_back(job.order.sample().session().build());
    sampled_told_until_ = now + kTimeToEnrol;
  }
  if (reply.has_proof()) {
    job.proof = reply.proof();
    untold_.push_back(std::move(*reply.mutable_proof()));
  }
  if (reply.may_explain() && job.waits < kWaitsForACheckpoint.size()) {
    const os::Duration wait = kWaitsForACheckpoint[job.waits++];
    job.rests_until += wait;
    tasks_.spawn(explain_later(key, wait));
  }
  owner_.on_news(ready_.empty());
}

os::Task<> Verifier::explain_later(Bytes key, os::Duration wait) {
  co_await os::sleep(host_.loop, wait);
  const auto found = jobs_.find(key);
  if (found == jobs_.end() || found->second.rests_until == os::kNever) co_return;
  found->second.order.set_explains(true);
  found->second.rests_until = os::kNever;
  ready_.push_back(key);
  changed_.notify();
}

}  // namespace tickrec::recorder
