#include "schedule/station.hpp"

#include "schedule/scheduler.hpp"

namespace tickrec::schedule {
namespace {

using namespace std::chrono_literals;
using protocol::Query;
using protocol::StillWaiting;

constexpr os::Duration kLongestFollow = 1s;
// A command that was interrupted says nothing more. One that is only slow must lose no work.
constexpr int kSecondsUntilForsaken = 2;

}  // namespace

struct Station::Job {
  Job(os::Loop& loop, Query query, Bytes digest)
      : query(std::move(query)), digest(std::move(digest)), play(loop) {}

  Query query;
  const Bytes digest;
  Play play;
  std::optional<Queue::Place> place;
  unsigned askers = 0;
  unsigned silent_askers = 0;
  std::optional<os::Outcome<Reply>> outcome;
};

struct Station::Asker {
  std::shared_ptr<Job> job;
  bool pings = false;
  size_t wanted_segments = SIZE_MAX;
  size_t known_segments = 0;
  uint32_t revision = 0;
  // Counted as they pass here, since a worker that was frozen has yet to read its pings.
  int silent_seconds = 0;

  bool counts_as_silent = false;

  void count_as_silent(bool is_silent) {
    if (std::exchange(counts_as_silent, is_silent) != is_silent)
      is_silent ? ++job->silent_askers : --job->silent_askers;
    if (job->place) job->place->set_forsaken(job->askers > 0 && job->silent_askers == job->askers);
  }
  bool has_enough() const { return job->play.segments_.size() >= wanted_segments; }
};

Station::Station(os::Host& host, Queue& queue, Owner owner)
    : loop_(host.loop), queue_(queue), owner_(std::move(owner)), asked_(loop_), tasks_(loop_) {}

void Station::serve(protocol::Server& server) {
  using protocol::Caller;
  server.on<protocol::Probe>(protocol::kReaders,
                             [this](const Caller&, const protocol::Probe& probe) {
                               protocol::Probe::Reply reply;
                               *reply.mutable_load() = load_for(probe.urgency(), probe.digest());
                               return reply;
                             });
  server.on<Query>(protocol::kReaders, [this](const Caller& caller, Query query) {
    return answer(caller, std::move(query));
  });
  server.on<StillWaiting>(protocol::kReaders, [this](const Caller&, StillWaiting waiting) {
    return follow(std::move(waiting));
  });
}

WorkerLoad Station::load_for(Urgency urgency, const Bytes& digest) const {
  WorkerLoad load = owner_.load(urgency);
  load.set_has_equal_job(jobs_.contains(digest));
  load.set_plays_segments(true);
  return load;
}

os::Task<Station::Reply> Station::answer(protocol::Caller caller, Query query) {
  co_await owner_.admit(caller, query);
  if (!Query::Urgency_IsValid(query.urgency())) query.set_urgency(Query::BATCH);
  const Bytes digest = query.is_cold() ? "" : digest_of(query);
  const auto asker = std::make_shared<Asker>();
  asker->pings = query.id() != 0;
  if (query.has_segments()) asker->wanted_segments = query.segments();
  if (query.is_an_offer() && !jobs_.contains(digest)) {
    Reply refusal;
    *refusal.mutable_too_busy() = load_for(query.urgency(), digest);
    const WorkerLoad& load = refusal.too_busy();
    if (query.waits_for_a_core() ? has_a_line(load) : !has_a_free_core(load)) co_return refusal;
  }
  std::erase_if(askers_, [](const auto& entry) { return entry.second.expired(); });
  if (asker->pings) askers_[query.id()] = asker;
  asked_.notify();
  while (jobs_.contains(digest)) {
    ++merged_;
    asker->job = jobs_.at(digest);
    asker->known_segments = 0;
    auto answered = co_await os::attempt(await_answer(asker, caller.gives_up));
    owner_.check(caller);
    // A play uses its first caller's token, whose denial says nothing of the others'.
    if (answered || answered.error().cause() != Cause::kDenied) co_return std::move(*answered);
  }
  asker->job = start(caller, std::move(query), digest);
  auto answered = co_await os::attempt(await_answer(asker, caller.gives_up));
  owner_.check(caller);
  co_return std::move(*answered);
}

std::shared_ptr<Station::Job> Station::start(const protocol::Caller& caller, Query query,
                                             Bytes digest) {
  Queue::Terms terms{query.urgency(), work_of(query), caller.token_id,
                     std::chrono::milliseconds(query.age_ms())};
  if (query.waits_for_a_core()) {
    terms.cores = cores_of(owner_.load(query.urgency()));
    terms.is_an_offer = query.is_an_offer();
  }
  auto job = std::make_shared<Job>(loop_, std::move(query), std::move(digest));
  terms.uses_core = std::bind_front(&Play::uses_core, &job->play);
  if (!job->place.emplace(queue_, std::move(terms)).must_wait()) job->play.note_start();
  if (!job->digest.empty()) jobs_[job->digest] = job;
  tasks_.spawn(supervise(job));
  return job;
}

os::Task<Station::Reply> Station::await_answer(std::shared_ptr<Asker> asker, os::Time gives_up) {
  Job& job = *asker->job;
  ++job.askers;
  asker->count_as_silent(false);
  for (os::Time second = loop_.now() + 1s; !job.outcome && !asker->has_enough() &&
                                           loop_.now() < gives_up &&
                                           asker->silent_seconds < kCallerSilenceSeconds;) {
    co_await job.play.changed_.wait_until(std::min(gives_up, second));
    if (loop_.now() < second) continue;
    second = loop_.now() + 1s;
    if (asker->pings) asker->count_as_silent(++asker->silent_seconds >= kSecondsUntilForsaken);
  }
  if (--job.askers == 0) close(job);
  asker->count_as_silent(false);
  if (!job.outcome && !asker->has_enough()) fail(Cause::kUnavailable, "{}", kQueryDropped);
  const bool is_cut = !job.outcome || (!*job.outcome && asker->has_enough());
  Reply reply = is_cut ? Reply() : **job.outcome;
  reply.set_is_cut(is_cut);
  *reply.mutable_progress() = progress_of(*asker);
  co_return reply;
}

os::Task<StillWaiting::Reply> Station::follow(StillWaiting waiting) {
  const os::Time deadline =
      loop_.now() +
      std::min<os::Duration>(std::chrono::milliseconds(waiting.wait_ms()), kLongestFollow);
  const auto find = [&] {
    const auto found = askers_.find(waiting.query());
    return found != askers_.end() ? found->second.lock() : nullptr;
  };
  while (!find() && loop_.now() < deadline) co_await asked_.wait_until(deadline);
  StillWaiting::Reply reply;
  if (const std::shared_ptr<Asker> asker = find()) {
    const std::shared_ptr<Job> job = asker->job;
    Play& play = job->play;
    asker->silent_seconds = 0;
    asker->count_as_silent(false);
    asker->known_segments = std::max<size_t>(asker->known_segments, waiting.known_segments());
    if (waiting.revision() > asker->revision) {
      asker->revision = waiting.revision();
      asker->wanted_segments = waiting.segments();
      if (job->place) job->place->set_work(std::chrono::milliseconds(waiting.work_ms()));
      play.changed_.notify();
    }
    while (loop_.now() < deadline && !play.has_gone && play.state() == waiting.known_state() &&
           play.segments_.size() <= waiting.known_segments())
      co_await play.changed_.wait_until(deadline);
    *reply.mutable_progress() = progress_of(*asker);
  }
  if (const std::string trouble = owner_.trouble(); !trouble.empty())
    fail(Cause::kSystem, "{}", trouble);
  co_return reply;
}

protocol::Progress Station::progress_of(const Asker& asker) const {
  Job& job = *asker.job;
  protocol::Progress progress = job.play.progress(asker.known_segments);
  if (!job.place) return progress;
  const WorkerLoad rivals = job.place->rivals(owner_.load(job.query.urgency()).spare_cores());
  const double cores = cores_of(rivals);
  const bool awaits_core =
      progress.state() == protocol::Progress::WAITING && job.query.waits_for_a_core();
  const unsigned sharing =
      std::min(rivals.jobs_ahead() + 1, awaits_core ? whole_cores(cores) : rivals.slots());
  progress.set_cores(static_cast<float>(std::min(cores / sharing, 1.0)));
  if (progress.state() == protocol::Progress::WAITING)
    progress.set_starts_in_ms(std::min<int64_t>(wait_for_a_core(rivals) / 1ms, INT32_MAX));
  return progress;
}

os::Task<> Station::supervise(std::shared_ptr<Job> job) {
  {
    os::Scope working(loop_);
    working.spawn(work_on(*job));
    while (!job->outcome && (!job->play.has_gone || job->play.is_on_a_thread))
      co_await job->play.changed_.wait();
    co_await os::yield(loop_);  // Answers leave first, since ending a process takes a moment.
  }
  job->place.reset();
}

os::Task<> Station::work_on(Job& job) {
  co_await job.place->await_turn();
  if (job.play.has_gone) co_return;
  if (!job.play.started_) job.play.note_start();
  job.outcome = co_await os::attempt(owner_.work(job.query, job.play));
  close(job);
}

void Station::close(Job& job) {
  if (!job.play.has_gone.exchange(true)) jobs_.erase(job.digest);
  job.play.changed_.notify();
}

}  // namespace tickrec::schedule
