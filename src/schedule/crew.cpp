#include "schedule/crew.hpp"

#include <algorithm>
#include <deque>
#include <numeric>

#include "os/scope.hpp"
#include "schedule/roster.hpp"

namespace tickrec::schedule {
namespace {

using namespace std::chrono_literals;

// A worker has a limit of its own, and says so. This leaves it time for a wait in its queue too.
constexpr os::Duration kTimeout = 30min;
constexpr os::Duration kLookEvery = 2s;
constexpr os::Duration kLookAgainAfter = 200ms;
// Each is the dealer's, which has tried several workers by then.
constexpr unsigned kMostFailures = 3;
constexpr size_t kWorkersToChooseFrom = 16;

}  // namespace

Crew::Crew(os::Host& host, const protocol::Settings& settings, Options options)
    : host_(host), settings_(settings), options_(std::move(options)), scheduler_(host) {}

os::Task<> Crew::look_for_workers(os::Duration patience) {
  for (const os::Time deadline = host_.loop.now() + patience;;) {
    auto listed = co_await find_workers(host_, settings_, kMostListed);
    auto probed = co_await scheduler_.probe(std::move(listed), options_.urgency, Bytes());
    std::erase_if(probed, std::not_fn(options_.is_able));
    workers_ = std::move(probed);
    last_look_ = host_.loop.now();
    if (!workers_.empty() || last_look_ >= deadline) co_return;
    co_await os::sleep(host_.loop, kLookAgainAfter);
  }
}

size_t Crew::slots() const {
  size_t slots = 0;
  for (const WorkerLoad& worker : workers_) slots += std::max(worker.slots(), 1U);
  return std::min(slots, options_.most_at_once);
}

os::Task<std::map<size_t, Error>> Crew::run(Errands errands) {
  std::deque<size_t> waiting(errands.work.size());
  std::iota(waiting.begin(), waiting.end(), 0);
  // The short ones then fill the cores that would be idle at the end.
  std::ranges::stable_sort(waiting, std::greater(),
                           [&](size_t place) { return errands.work[place]; });
  std::map<size_t, Error> unanswered;
  for (const size_t place : waiting)
    unanswered.emplace(place, Error(Cause::kUnavailable, "no worker is up"));
  std::vector<unsigned> failures(waiting.size());
  os::Group<size_t> dealing(host_.loop);
  for (;;) {
    // One waits at each worker, so that no slot is idle for a round trip.
    const size_t most = std::min(slots() + workers_.size(), options_.most_at_once);
    for (; !waiting.empty() && dealing.pending() < most; waiting.pop_front())
      dealing.add(waiting.front(), deal(errands, waiting.front()));
    if (dealing.pending() == 0) co_return unanswered;
    auto ended = co_await dealing.next(last_look_ + kLookEvery);
    const bool has_failed = ended && !ended->outcome;
    if (has_failed) {
      const Error& error = unanswered.at(ended->key) = ended->outcome.error();
      if (error.cause() == Cause::kDenied) throw Error(error);
      ++retries_;
      if (is_workers_own(error) && ++failures[ended->key] < kMostFailures)
        waiting.push_back(ended->key);
    } else if (ended) {
      unanswered.erase(ended->key);
    }
    if (host_.loop.now() < last_look_ + (has_failed ? kLookAgainAfter : kLookEvery)) continue;
    const os::Duration patience = workers_.empty() ? os::Duration() : kWorkerReturn;
    co_await look_for_workers(patience);
  }
}

os::Task<> Crew::deal(const Errands& errands, size_t place) {
  protocol::Query query = errands.query(place);
  query.set_urgency(options_.urgency);
  query.set_work_ms(std::clamp<int64_t>(errands.work[place] / 1ms, 1, UINT32_MAX));
  const auto some_workers = [this] {
    return most_promising(workers_, kWorkersToChooseFrom, host_.random);
  };
  const WorkerChoice choice{.workers = some_workers,
                            .timeout = kTimeout,
                            .waits = false,
                            .avoided_machines = options_.avoided_machines};
  auto dealing = scheduler_.deal(query, in_one_piece(query), choice);
  const Dealt dealt = co_await dealing;
  if (!dealt.whole) fail(Cause::kUnavailable, "a worker gave no answer");
  retries_ += std::ranges::count(dealt.plays, false, &Played::was_withdrawn_unbegun) - 1;
  errands.take(place, dealt);
}

}  // namespace tickrec::schedule
