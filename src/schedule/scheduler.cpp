#include "schedule/scheduler.hpp"

#include <map>

#include "base/limits.hpp"
#include "format/object.hpp"
#include "os/scope.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::schedule {
namespace {

using namespace std::chrono_literals;
using protocol::Query;
using protocol::detail::encode_request;
using protocol::detail::open_reply;

// Knowing every worker's load would gain under a tenth more (journal/scheduler.md).
constexpr size_t kProbes = 8;
// Jobs run beside a worker's loop, so even a busy one answers a probe or a ping well within this.
constexpr os::Duration kPingTimeout = 3s;
constexpr os::Duration kPingInterval = 400ms;
// After the first answer to a probe. A worker that is slower than this would be a poor choice.
constexpr os::Duration kLongestStraggle = 250ms;
constexpr os::Duration kShortestStraggle = 10ms;
// Of the worker that has the query: until another is given it too, and until it is given up.
constexpr os::Duration kDoubtfulSilence = 1200ms;
constexpr os::Duration kFinalSilence = 4s;
// While no worker responds. It is added to a restart's pause.
constexpr os::Duration kRetryInterval = 200ms;
// A query may itself be what kills its workers, or they may all be overloaded (rule 18).
constexpr unsigned kMostFailures = 3;
// Others may have chosen the same worker since the probe. It then sends the query back, if it would
// take this much longer than the next best, but not for ever. Those others have probably filled the
// next best too, so all are probed again.
constexpr double kWorthMoving = 1.2;
constexpr unsigned kMostMoves = 8;
// A larger query is not worth sending twice, and must not hold up pings.
constexpr size_t kSmallQueryBytes = 512 * limits::kKiB;

// An older worker answers a ping with another error, which still shows that it is there.
bool tells_of_a_stall(BytesView frame) try {
  std::ignore = protocol::detail::open_reply(frame);
  return false;
} catch (const Error& error) {
  return error.cause() == Cause::kSystem;
}

}  // namespace

Bytes digest_of(const Query& query) {
  const std::map<std::string, Bytes> in_order(query.params().begin(), query.params().end());
  Bytes parts = fmt::format("{}", static_cast<int>(query.urgency()));
  const auto add = [&](BytesView part) { parts += format::object_id(part).view(); };
  for (const Bytes* part :
       {&query.mark(), &query.mark_state(), &query.view(), &query.body(), &query.play()})
    add(*part);
  for (const auto& [name, value] : in_order) {
    add(name);
    add(value);
  }
  return format::object_id(parts).bytes();
}

os::Duration work_of(const Query& query) {
  return query.work_ms() > 0 ? std::chrono::milliseconds(query.work_ms()) : kUsualWork;
}

os::Task<std::vector<WorkerLoad>> Scheduler::probe(std::vector<WorkerLoad> workers, Urgency urgency,
                                                   Bytes digest) {
  protocol::Probe request;
  request.set_urgency(urgency);
  request.set_digest(digest);
  const Bytes frame = encode_request(request, kPingTimeout);
  os::Group<size_t, Bytes> calls(host_.loop);
  for (size_t place = 0; place < workers.size(); ++place)
    calls.add(place,
              host_.network.call(workers[place].address(), frame, kPingTimeout, os::Lane::kUrgent));
  const os::Time began = host_.loop.now();
  std::map<size_t, WorkerLoad> answers;
  for (os::Time deadline = os::kNever;;) {
    auto finished = co_await calls.next(deadline);
    if (!finished) break;
    if (!finished->outcome) continue;
    WorkerLoad& load = answers[finished->key] = workers[finished->key];
    try {
      load =
          format::parse<protocol::Probe::Reply>(open_reply(*finished->outcome), "a reply").load();
      load.set_address(workers[finished->key].address());
    } catch (const Error&) {
      load.clear_rules();  // It is of an earlier release, or will refuse the query and say why.
    }
    const os::Time now = host_.loop.now();
    deadline = std::min(deadline, now + kLongestStraggle);
    if (2 * answers.size() > workers.size())
      deadline = std::min(deadline, now + std::max(kShortestStraggle, (now - began) / 2));
  }
  workers.clear();
  for (auto& [place, load] : answers) workers.push_back(std::move(load));
  co_return workers;
}

// One query, from the choice of a worker until its answer.
class Scheduler::Inquiry {
 public:
  Inquiry(Scheduler& scheduler, const Query& query, WorkerChoice choice)
      : scheduler_(scheduler),
        host_(scheduler.host_),
        query_(query),
        digest_(query.is_cold() ? "" : digest_of(query)),
        choice_(std::move(choice)),
        deadline_(host_.loop.now() + choice_.timeout),
        last_response_(host_.loop.now()),
        probed_(choice_.probed),
        probed_at_(host_.loop.now()),
        changed_(host_.loop),
        tasks_(host_.loop) {
    waiting_.set_query(host_.random());
  }

  os::Task<Answer> run() {
    tasks_.spawn(keep_placing());
    while (!answer_ && !is_refused_ && has_hope()) co_await changed_.wait_for(kRetryInterval);
    if (!answer_) throw Error(error_);
    co_return std::move(*answer_);
  }

 private:
  bool was_heard_within(os::Duration silence) const {
    return std::ranges::any_of(
        working_, [&](const auto& worker) { return host_.loop.now() - worker.second < silence; });
  }

  // A worker that is up and has declined is an answer, which is not held back for one that is down.
  bool has_hope() const {
    if (host_.loop.now() >= deadline_) return false;
    if (!has_tried_all_ || was_heard_within(kFinalSilence)) return true;
    if (!choice_.waits || !declined_.empty()) return false;
    return !working_.empty() ||
           (failures_ < kMostFailures && host_.loop.now() < last_response_ + kWorkerReturn);
  }

  // A silent worker keeps the query, and may yet answer first.
  os::Task<> keep_placing() {
    while (!answer_ && !is_refused_) {
      if (!was_heard_within(kDoubtfulSilence)) {
        const bool may_try = failures_ + working_.size() < kMostFailures;
        if (may_try && probed_.empty()) co_await probe_until_some_respond();
        has_tried_all_ = !may_try || probed_.empty();
        if (has_tried_all_) changed_.notify();
        if (!has_tried_all_ && !answer_ && !was_heard_within(kDoubtfulSilence)) send_to_quickest();
        probed_.clear();
      }
      co_await changed_.wait_for(kRetryInterval);
    }
  }

  os::Task<> probe(std::vector<WorkerLoad> workers) {
    probed_at_ = host_.loop.now();
    std::vector<WorkerLoad> loads = co_await scheduler_.probe(workers, query_.urgency(), digest_);
    probed_ = std::move(loads);
  }

  os::Task<> probe_until_some_respond() {
    os::Task<> probing_again = probe(std::exchange(outdated_, {}));
    co_await probing_again;
    std::vector<WorkerLoad> workers = choice_.workers();
    std::erase_if(workers, [&](const WorkerLoad& worker) {
      return declined_.contains(worker.address()) || working_.contains(worker.address());
    });
    const auto avoided = std::ranges::stable_partition(workers, [&](const WorkerLoad& worker) {
                           return !choice_.avoided_machines.contains(worker.machine());
                         }).begin();
    for (auto next = workers.begin(); probed_.empty() && next != workers.end();) {
      const auto first = next;
      std::ranges::advance(next, kProbes, next < avoided ? avoided : workers.end());
      const std::vector<WorkerLoad> some(first, next);
      co_await probe(some);
    }
    if (!probed_.empty()) last_response_ = host_.loop.now();
  }

  os::Duration finish_on(WorkerLoad worker) const {
    for (const Sent& sent : scheduler_.unanswered_) {
      if (sent.worker != worker.address()) continue;
      if (!digest_.empty() && sent.digest == digest_) worker.set_has_equal_job(true);
      if (sent.time >= probed_at_ && sent.urgency <= query_.urgency()) add_job(worker, sent.work);
    }
    if (worker.has_equal_job()) return {};
    const double part = worker.address() == choice_.favourite ? choice_.favourites_work : 1;
    return expected_cost(worker, std::chrono::duration_cast<os::Duration>(work_of(query_) * part));
  }

  void send_to_quickest() {
    std::multimap<std::pair<os::Duration, bool>, WorkerLoad> by_finish;
    for (const WorkerLoad& worker : probed_)
      by_finish.emplace(std::pair(finish_on(worker), worker.address() != choice_.favourite),
                        worker);
    const WorkerLoad& quickest = by_finish.begin()->second;
    Query terms;
    terms.set_id(waiting_.query());
    if (by_finish.size() > 1 && moves_ < kMostMoves && is_small() &&
        by_finish.begin()->first.first > 0s &&
        (quickest.address() != choice_.favourite || choice_.favourites_work == 1)) {
      const os::Duration next_best = std::next(by_finish.begin())->first.first;
      terms.set_latest_finish_ms(static_cast<uint64_t>(next_best * kWorthMoving / 1ms) + 1);
    }
    auto& unanswered = scheduler_.unanswered_;
    const auto sent = unanswered.insert(
        unanswered.end(),
        {quickest.address(), host_.loop.now(), query_.urgency(), work_of(query_), digest_});
    Attempt attempt{quickest,
                    std::move(terms),
                    std::move(probed_),
                    {&*sent, [&unanswered, sent](Sent*) { unanswered.erase(sent); }}};
    working_[quickest.address()] = host_.loop.now();
    ++tries_;
    tasks_.spawn(send(std::move(attempt)));
  }

  bool is_small() const { return query_.ByteSizeLong() < kSmallQueryBytes; }

  struct Attempt {
    WorkerLoad worker;
    Query terms;  // They merge with the query, whose build is too large to copy.
    std::vector<WorkerLoad> probed;
    std::shared_ptr<Sent> counted;  // For as long as this lives.
  };

  os::Task<> send(Attempt attempt) {
    const os::Address address = attempt.worker.address();
    const os::Duration time_left = deadline_ - host_.loop.now();
    Bytes request = encode_request(query_, time_left);
    attempt.terms.AppendToString(&request);
    os::Scope pinging(host_.loop);
    pinging.spawn(keep_pinging(address));
    // A play's answer is small too, so it saves a handshake by using the probe's connection.
    const os::Lane lane =
        is_small() && !query_.play().empty() ? os::Lane::kUrgent : os::Lane::kBulk;
    auto calling = host_.network.call(address, std::move(request), time_left, lane);
    os::Outcome<Bytes> frame = co_await os::attempt(std::move(calling));
    attempt.counted.reset();
    working_.erase(address);
    has_tried_all_ = false;
    changed_.notify();
    if (frame) co_return read(attempt, *frame);
    ++failures_;
    if (declined_.empty() && !is_refused_) error_ = frame.error();
  }

  os::Task<> keep_pinging(os::Address worker) {
    const Bytes ping = encode_request(waiting_);
    for (;;) {
      co_await os::sleep(host_.loop, kPingInterval);
      auto pinging = host_.network.call(worker, ping, kPingTimeout, os::Lane::kUrgent);
      os::Outcome<Bytes> frame = co_await os::attempt(std::move(pinging));
      if (frame && !tells_of_a_stall(*frame)) last_response_ = working_[worker] = host_.loop.now();
    }
  }

  void read(Attempt& attempt, BytesView frame) {
    const os::Address& address = attempt.worker.address();
    try {
      auto reply = format::parse<Query::Reply>(open_reply(frame), "a reply");
      if (!reply.has_too_busy()) {
        answer_ = {std::move(reply), attempt.worker, tries_ - moves_};
        return;
      }
      ++moves_;
      outdated_ = std::move(attempt.probed);
    } catch (const Error& error) {
      if (std::string_view(error.what()).ends_with(kQueryDropped) || is_refused_) return;
      const bool lacks_build = error.cause() == Cause::kNotFound && query_.body().empty() &&
                               query_.params().contains("build");
      is_refused_ = !lacks_build && !is_workers_own(error);
      if (!lacks_build) ++failures_;
      if (declined_.empty() || lacks_build || is_refused_) error_ = error;
      declined_.insert(address);
    }
  }

  Scheduler& scheduler_;
  os::Host& host_;
  const Query& query_;
  const Bytes digest_;  // Empty if it may not share an answer.
  const WorkerChoice choice_;
  protocol::StillWaiting waiting_;
  const os::Time deadline_;
  os::Time last_response_;
  std::vector<WorkerLoad> probed_;  // Those to choose from next.
  os::Time probed_at_;
  std::vector<WorkerLoad> outdated_;         // One of them has sent the query back.
  std::map<os::Address, os::Time> working_;  // They have the query, and were last heard then.
  std::set<os::Address> declined_;
  bool has_tried_all_ = false;
  bool is_refused_ = false;
  unsigned tries_ = 0;
  unsigned moves_ = 0;
  unsigned failures_ = 0;
  std::optional<Answer> answer_;
  Error error_{Cause::kUnavailable, "no worker answered"};
  os::Signal changed_;
  os::Scope tasks_;
};

os::Task<Scheduler::Answer> Scheduler::ask(const Query& query, WorkerChoice choice) {
  Inquiry inquiry(*this, query, std::move(choice));
  co_return co_await inquiry.run();
}

}  // namespace tickrec::schedule
