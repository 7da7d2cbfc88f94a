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

os::Task<bool> no_more() { co_return false; }

}  // namespace

struct Crew::Taken {
  explicit Taken(Errand errand) : errand(std::move(errand)) {}
  bool is_wanted() const { return !errand.is_wanted || errand.is_wanted(); }

  Errand errand;
  std::vector<Error> failures;
};

Crew::Crew(os::Host& host, const protocol::Settings& settings, Options options)
    : host_(host), settings_(settings), options_(std::move(options)), scheduler_(host) {}

os::Task<> Crew::look_for_workers(os::Duration patience) {
  for (const os::Time deadline = host_.loop.now() + patience;;) {
    auto listed = co_await find_workers(host_, settings_, kMostListed);
    auto probed = co_await scheduler_.probe(std::move(listed), options_.urgency, Bytes());
    std::erase_if(probed, std::not_fn(options_.is_able));
    workers_ = std::move(probed);
    jobs_at_last_look_ = jobs_;
    last_look_ = host_.loop.now();
    if (!workers_.empty() || last_look_ >= deadline) co_return;
    co_await os::sleep(host_.loop, kLookAgainAfter);
  }
}

size_t Crew::slots() const {
  size_t slots = 0;
  for (const WorkerLoad& worker : workers_)
    slots += options_.fills_lines ? std::max(worker.slots(), 1U) : whole_cores(cores_of(worker));
  return std::min(slots, options_.most_at_once);
}

os::Task<> Crew::run(Supply supply) {
  using Key = std::shared_ptr<Taken>;  // Null for the wait for more.
  std::deque<Key> undealt;
  size_t dealt = 0;
  bool is_open = true;
  os::Group<Key, bool> tasks(host_.loop);
  tasks.add(nullptr, supply.await_more());
  for (;;) {
    const size_t lines = options_.fills_lines ? workers_.size() : 0;
    for (; dealt < std::min(slots() + lines, options_.most_at_once); ++dealt) {
      if (undealt.empty()) {
        std::optional<Errand> errand = supply.next();
        if (!errand) break;
        undealt.push_back(std::make_shared<Taken>(*std::move(errand)));
      }
      tasks.add(undealt.front(), deal(undealt.front()->errand));
      undealt.pop_front();
    }
    for (; dealt == 0 && !undealt.empty(); undealt.pop_front())
      undealt.front()->errand.give_up(undealt.front()->failures.back());
    if (dealt == 0 && !is_open) co_return;

    auto ended = co_await tasks.next(last_look_ + kLookEvery);
    if (ended && !ended->key) {
      is_open = *ended->outcome;
      if (is_open) tasks.add(nullptr, supply.await_more());
      ended.reset();
    }
    if (ended) --dealt;
    const bool has_failed = ended && !ended->outcome && ended->key->is_wanted();
    if (ended && !ended->outcome) {
      const Error& error = ended->key->failures.emplace_back(ended->outcome.error());
      if (error.cause() == Cause::kDenied) throw Error(error);
      if (has_failed) ++retries_;
      if (has_failed && is_workers_own(error) && ended->key->failures.size() < kMostFailures) {
        undealt.push_back(ended->key);
      } else {
        ended->key->errand.give_up(error);
      }
    }
    if (host_.loop.now() < last_look_ + (has_failed ? kLookAgainAfter : kLookEvery)) continue;
    const os::Duration patience = workers_.empty() ? os::Duration() : kWorkerReturn;
    co_await look_for_workers(patience);
  }
}

os::Task<std::map<size_t, Error>> Crew::run(Errands errands) {
  std::deque<size_t> waiting(errands.work.size());
  std::iota(waiting.begin(), waiting.end(), 0);
  // The short ones then fill the cores that would be idle at the end.
  std::ranges::stable_sort(waiting, std::greater(),
                           [&](size_t place) { return errands.work[place]; });
  std::map<size_t, Error> unanswered;
  Supply supply{.await_more = no_more};
  supply.next = [&]() -> std::optional<Errand> {
    if (waiting.empty()) return std::nullopt;
    const size_t place = waiting.front();
    waiting.pop_front();
    return Errand{errands.work[place], errands.query(place), std::bind_front(errands.take, place),
                  [&unanswered, place](const Error& error) { unanswered.emplace(place, error); }};
  };
  co_await run(std::move(supply));
  for (const size_t place : waiting)
    unanswered.emplace(place, Error(Cause::kUnavailable, "no worker is up"));
  co_return unanswered;
}

WorkerLoad Crew::least_loaded() {
  const auto jobs_of = [this](const WorkerLoad& worker) {
    const unsigned own = std::min(jobs_at_last_look_[worker.address()], worker.jobs_ahead());
    return worker.jobs_ahead() - own + jobs_[worker.address()];
  };
  // Or else all callers would take the same one of many that are alike.
  std::ranges::shuffle(workers_, host_.random);
  return std::ranges::min(workers_, {}, [&](const WorkerLoad& worker) {
    const unsigned jobs = jobs_of(worker);
    return std::tuple(jobs >= whole_cores(cores_of(worker)),
                      options_.avoided_machines.contains(worker.machine()),
                      (jobs + 1) / cores_of(worker));
  });
}

os::Task<bool> Crew::deal(Errand& errand) {
  protocol::Query& query = errand.query;
  query.set_urgency(options_.urgency);
  query.set_work_ms(std::clamp<int64_t>(errand.work / 1ms, 1, UINT32_MAX));
  const auto some_workers = [this] {
    return most_promising(workers_, kWorkersToChooseFrom, host_.random);
  };
  WorkerChoice choice{.workers = some_workers,
                      .timeout = kTimeout,
                      .waits = false,
                      .avoided_machines = options_.avoided_machines};
  // Jobs that are dealt together would each probe a few workers, and many would choose the same.
  std::shared_ptr<unsigned> counted;
  if (!workers_.empty()) {
    unsigned& jobs = ++jobs_[choice.probed.emplace_back(least_loaded()).address()];
    counted.reset(&jobs, [](unsigned* own) { --*own; });
  }
  Job job = in_one_piece(query);
  job.is_wanted = errand.is_wanted;
  auto dealing = scheduler_.deal(query, std::move(job), choice);
  const Dealt dealt = co_await dealing;
  if (!dealt.whole) fail(Cause::kUnavailable, "a worker gave no answer");
  retries_ += std::ranges::count(dealt.plays, false, &Played::was_withdrawn_unbegun) - 1;
  errand.take(dealt);
  co_return true;
}

}  // namespace tickrec::schedule
