#include "worker/core/verifications.hpp"

#include "base/ids.hpp"
#include "base/log.hpp"
#include "base/text.hpp"
#include "schedule/verification.hpp"

namespace tickrec::worker {
namespace {

using namespace std::chrono_literals;
using protocol::Verify;

// For each that it plays at once. A few holders may share it, and each gives it one more than that.
constexpr size_t kMostTaken = 8;
constexpr os::Duration kLongestUnasked = 3 * schedule::kLongestVerifyAnswer;
// For a holder whose reply was lost, or that has taken a mark over.
constexpr os::Duration kResultMemory = 15s;
// Each gateway has a build sampled, and a divergence should make one mark.
constexpr os::Duration kSampleMemory = 1h;

}  // namespace

Verifications::Verifications(os::Loop& loop, schedule::Queue& queue, Player& player)
    : loop_(loop),
      queue_(queue),
      player_(player),
      turns_(loop, "this worker has too many marks to verify",
             schedule::verifying_slots(queue.slots()), SIZE_MAX),
      finished_(loop),
      tasks_(loop) {}

bool Verifications::is_busy() const {
  return tasks_.size() >= kMostTaken * schedule::verifying_slots(queue_.slots()) ||
         queue_.load_for(protocol::Query::PERSON, 1).jobs_ahead() >= queue_.slots();
}

os::Task<Verify::Reply> Verifications::answer(Verify order) {
  if (!order.has_sample()) std::ignore = MarkId(order.unproved().mark());
  const os::Time now = loop_.now();
  if (now >= next_forgetting_) {
    next_forgetting_ = now + 1s;
    std::erase_if(jobs_, [&](const auto& entry) {
      const Job& job = *entry.second;
      return job.result &&
             job.asked < now - (job.order.has_sample() ? kSampleMemory : kResultMemory);
    });
  }
  Verify::Reply reply;
  if (const std::string why = player_.why_stuck(); !why.empty()) fail(Cause::kSystem, "{}", why);
  const Bytes key = schedule::subject_of(order) + (order.explains() ? " again" : "");
  if (!jobs_.contains(key)) {
    reply.set_state(Verify::Reply::BUSY);
    if (is_busy()) co_return reply;
    tasks_.spawn(run(jobs_[key] = std::make_shared<Job>(std::move(order))));
  }
  const std::shared_ptr<Job> job = jobs_.at(key);
  job->asked = now;
  const os::Time deadline = now + schedule::kLongestVerifyAnswer;
  while (!job->result && loop_.now() < deadline) co_await finished_.wait_until(deadline);
  reply.set_state(Verify::Reply::WORKING);
  if (!job->result) co_return reply;
  // The next attempt may fare better.
  if (!job->result->failure().empty() || job->order.explains()) {
    if (const auto found = jobs_.find(key); found != jobs_.end() && found->second == job)
      jobs_.erase(found);
  }
  co_return *job->result;
}

os::Task<> Verifications::run(std::shared_ptr<Job> job) {
  const os::Outcome<> played = co_await os::attempt(
      turns_.pass(queue_.pass(play(*job), protocol::Query::VERIFICATION, schedule::kUsualWork)));
  if (!played) {
    job->result.emplace().set_failure(played.error().what());
    if (job->order.has_sample()) {
      log::warning("session not sampled", "session", to_hex(job->order.sample().session().id()),
                   "error", played.error().what());
    } else {
      log::warning("mark not proved", "mark", MarkId(job->order.unproved().mark()), "error",
                   played.error().what());
    }
  }
  job->order.clear_located();
  finished_.notify();
}

os::Task<> Verifications::play(Job& job) {
  if (job.asked < loop_.now() - kLongestUnasked)
    fail(Cause::kUnavailable, "its holder no longer asks for it");
  Verify::Reply result = co_await player_.verify(job.order);
  job.result = std::move(result);
}

}  // namespace tickrec::worker
