#include "rerun/sweep/searchers.hpp"

#include <deque>

#include "base/text.hpp"
#include "os/scope.hpp"
#include "rerun/remote/search.hpp"
#include "rerun/source/cluster_threads.hpp"
#include "schedule/roster.hpp"

namespace tickrec::rerun {
namespace {

using namespace std::chrono_literals;

// A worker has a limit of its own, and says so. This leaves it time for a wait in its queue too.
constexpr os::Duration kTimeout = 30min;
constexpr os::Duration kLookEvery = 2s;
constexpr os::Duration kLookAgainAfter = 200ms;
// Each is the scheduler's, which has tried several workers by then.
constexpr unsigned kMostFailures = 3;
constexpr size_t kWorkersToChooseFrom = 16;

}  // namespace

Searchers::Searchers(os::RealHost& real, const protocol::Settings& settings, Options options)
    : real_(real), settings_(settings), options_(std::move(options)), scheduler_(real.host()) {
  if (options_.most_on_workers > 0) real_.run(look_for_workers({}));
}

os::Task<> Searchers::look_for_workers(os::Duration patience) {
  for (const os::Time deadline = real_.loop().now() + patience;;) {
    auto listed = co_await schedule::find_workers(real_.host(), settings_, schedule::kMostListed);
    auto probed = co_await scheduler_.probe(std::move(listed), options_.urgency, Bytes());
    std::erase_if(probed, [](const auto& worker) { return !worker.searches(); });
    workers_ = std::move(probed);
    last_look_ = real_.loop().now();
    if (!workers_.empty() || last_look_ >= deadline) co_return;
    co_await os::sleep(real_.loop(), kLookAgainAfter);
  }
}

size_t Searchers::slots() const {
  if (workers_.empty()) return options_.most_here;
  size_t slots = 0;
  for (const protocol::WorkerLoad& worker : workers_) slots += worker.slots();
  return std::clamp<size_t>(slots, 1, options_.most_on_workers);
}

std::vector<SearchedPiece> Searchers::search(const std::vector<SweepPiece>& pieces) {
  work_.pieces += pieces.size();
  if (options_.progress) options_.progress(work_);
  std::vector<Job> jobs;
  jobs.reserve(pieces.size());
  for (const SweepPiece& piece : pieces) jobs.push_back({piece});
  real_.run(search_on_workers(jobs));
  std::vector<Job*> left;
  for (Job& job : jobs) {
    if (!job.answer && options_.most_here == 0) job.answer = unsearched_piece(job.error);
    if (!job.answer) left.push_back(&job);
  }
  if (!left.empty()) search_here(left);
  std::vector<SearchedPiece> answers;
  answers.reserve(jobs.size());
  for (Job& job : jobs) answers.push_back(std::move(job.answer).value());
  return answers;
}

TrialRequest Searchers::request_of(const SweepPiece& piece) const {
  Trial trial = options_.trial;
  trial.steps = {piece.lead_in, piece.steps.last};
  TrialRequest request = request_for(*piece.session, trial);
  request.set_search_from(piece.steps.first.number());
  return request;
}

os::Task<> Searchers::search_on_workers(std::vector<Job>& jobs) {
  std::deque<Job*> waiting;
  for (Job& job : jobs) waiting.push_back(&job);
  // The short ones then fill the cores that would be idle at the end.
  std::ranges::stable_sort(waiting, std::greater(),
                           [](const Job* job) { return job->piece.steps.count(); });
  os::Group<Job*, SearchedPiece> asked(real_.loop());
  for (;;) {
    // One waits at each worker, so that no slot is idle for a round trip.
    const size_t most = std::min(slots() + workers_.size(), options_.most_on_workers);
    for (; !workers_.empty() && !waiting.empty() && asked.pending() < most; waiting.pop_front())
      asked.add(waiting.front(), ask_a_worker(waiting.front()->piece));
    if (asked.pending() == 0) co_return;
    auto finished = co_await asked.next(last_look_ + kLookEvery);
    os::Duration look_after = kLookEvery;
    if (finished && finished->outcome) {
      finish(*finished->key, std::move(*finished->outcome), work_.on_workers);
    } else if (finished) {
      const Error error = finished->outcome.error();
      if (error.cause() == Cause::kDenied) throw Error(error);
      trouble_ = error.what();
      finished->key->error = error;
      ++work_.retries;
      if (may_work_elsewhere(error.cause()) && ++finished->key->failures < kMostFailures)
        waiting.push_back(finished->key);
      look_after = kLookAgainAfter;
    }
    if (real_.loop().now() < last_look_ + look_after) continue;
    const os::Duration patience = workers_.empty() ? os::Duration() : schedule::kWorkerReturn;
    co_await look_for_workers(patience);
  }
}

os::Task<SearchedPiece> Searchers::ask_a_worker(SweepPiece piece) {
  protocol::Query query;
  query.set_play(request_of(piece).SerializeAsString());
  query.set_token(settings_.credentials.token);
  query.set_urgency(options_.urgency);
  query.set_work_ms(std::min<uint64_t>(piece.steps.count() * kUsualStepUs / 1000, UINT32_MAX));
  const auto some_workers = [this] {
    return schedule::most_promising(workers_, kWorkersToChooseFrom, real_.host().random);
  };
  const schedule::WorkerChoice choice{.workers = some_workers, .timeout = kTimeout, .waits = false};
  const schedule::Scheduler::Answer answer = co_await scheduler_.ask(query, choice);
  auto result = format::parse<TrialResult>(answer.reply.body(), "a worker's answer");
  work_.retries += answer.tries - 1;
  work_.worker_cpu_us += result.cpu_us();
  if (!result.has_searched()) fail(Cause::kUnavailable, "a worker is of an earlier release");
  if (result.searched().has_cause() &&
      may_work_elsewhere(static_cast<Cause>(result.searched().cause())))
    fail(Cause::kUnavailable, "{}", result.searched().trouble());
  co_return std::move(*result.mutable_searched());
}

void Searchers::search_here(const std::vector<Job*>& jobs) {
  if (options_.trial.announce && options_.most_on_workers > 0) {
    options_.trial.announce(fmt::format("{} of {} pieces are played here, since {}.", jobs.size(),
                                        work_.pieces, printable(trouble_)));
  }
  const auto search = [&](const Cluster& cluster, size_t place) {
    SearchedPiece answer;
    try {
      answer = carry_out(request_of(jobs[place]->piece), {}, cluster).searched();
    } catch (const Error& error) {
      if (error.cause() == Cause::kDenied) throw;
      answer = unsearched_piece(error);
    }
    finish(*jobs[place], std::move(answer), work_.here);
  };
  on_cluster_threads(settings_, options_.most_here, jobs.size(), search);
}

void Searchers::finish(Job& job, SearchedPiece answer, uint64_t& count) {
  const std::lock_guard lock(finishing_);
  ++count;
  work_.incidents += answer.incidents_size();
  job.answer = std::move(answer);
  if (options_.progress) options_.progress(work_);
}

}  // namespace tickrec::rerun
