#include "schedule/scout.hpp"

namespace tickrec::schedule {
namespace {

using namespace std::chrono_literals;

// Knowing every worker's load would gain under a tenth more (journal/scheduler.md).
constexpr size_t kProbes = 8;
// While no worker responds. It is added to a restart's pause.
constexpr os::Duration kPauseBetweenSearches = 200ms;
// Looks for a free core. In a full fleet they find none, and the pause then doubles (rule 39).
constexpr size_t kProbesInALook = 3;
constexpr os::Duration kFirstPause = 150ms;
constexpr os::Duration kLongestPause = 4s;
// A gateway goes through all its workers to make one.
constexpr os::Duration kLifeOfList = 2s;

}  // namespace

Scout::Scout(Scheduler& scheduler, const WorkerChoice& choice, Urgency urgency, Bytes digest,
             os::Signal& changed)
    : scheduler_(scheduler),
      host_(scheduler.host_),
      choice_(choice),
      urgency_(urgency),
      digest_(std::move(digest)),
      changed_(changed),
      next_search_(host_.loop.now()),
      next_look_(host_.loop.now()),
      pause_between_looks_(kFirstPause),
      probing_(host_.loop) {
  for (const WorkerLoad& worker : choice.probed) hear(worker);
}

bool Scout::is_avoided(const WorkerLoad& worker) const {
  return choice_.avoided_machines.contains(worker.machine());
}

std::vector<WorkerLoad> Scout::known(os::Duration newer_than) const {
  std::vector<WorkerLoad> workers;
  for (const News& news : news_) {
    if (host_.loop.now() - news.heard > newer_than) continue;
    WorkerLoad& worker = workers.emplace_back(news.load);
    if (const auto share = shares_.find(worker.address()); share != shares_.end())
      worker.set_spare_cores(static_cast<float>(std::min(share->second, cores_of(worker))));
    for (const Scheduler::Sent& sent : scheduler_.unanswered_) {
      if (sent.worker != worker.address()) continue;
      if (!digest_.empty() && sent.digest == digest_) worker.set_has_equal_job(true);
      if (sent.time >= news.asked && sent.urgency <= urgency_) add_job(worker, sent.work);
    }
  }
  const auto avoided = [this](const WorkerLoad& worker) { return is_avoided(worker); };
  if (!std::ranges::all_of(workers, avoided)) std::erase_if(workers, avoided);
  return workers;
}

void Scout::hear(WorkerLoad worker) { note(std::move(worker), host_.loop.now()); }

void Scout::note(WorkerLoad worker, os::Time asked) {
  if (ruled_out_.contains(worker.address())) return;
  forget(worker.address());
  asked_[worker.address()] = asked;
  news_.push_back({std::move(worker), asked, host_.loop.now()});
  has_found_none_ = false;
}

void Scout::forget(const os::Address& worker) {
  std::erase_if(news_, [&](const News& news) { return news.load.address() == worker; });
  has_found_none_ = false;
  next_search_ = host_.loop.now();
}

void Scout::rule_out(const os::Address& worker) {
  forget(worker);
  ruled_out_.insert(worker);
}

void Scout::read_list() {
  list_ = choice_.workers();
  list_expires_ = host_.loop.now() + kLifeOfList;
}

std::vector<WorkerLoad> Scout::listed(const std::set<os::Address>& busy) const {
  std::vector<WorkerLoad> workers = list_;
  std::erase_if(workers, [&](const WorkerLoad& worker) {
    return ruled_out_.contains(worker.address()) || busy.contains(worker.address());
  });
  return workers;
}

os::Task<bool> Scout::probe(std::vector<WorkerLoad> workers) {
  const os::Time asked = host_.loop.now();
  for (const WorkerLoad& worker : workers) asked_[worker.address()] = asked;
  std::vector<WorkerLoad> loads = co_await scheduler_.probe(workers, urgency_, digest_);
  for (const WorkerLoad& worker : loads) note(worker, asked);
  co_return !loads.empty();
}

void Scout::find_any(const std::set<os::Address>& busy) {
  if (is_searching_ || host_.loop.now() < next_search_) return;
  is_searching_ = true;
  read_list();
  probing_.spawn(probe_until_some_respond(listed(busy)));
}

os::Task<> Scout::probe_until_some_respond(std::vector<WorkerLoad> workers) {
  const auto avoided = std::ranges::stable_partition(workers, [&](const WorkerLoad& worker) {
                         return !is_avoided(worker);
                       }).begin();
  bool has_found = false;
  for (auto next = workers.begin(); !has_found && next != workers.end();) {
    const auto first = next;
    std::ranges::advance(next, kProbes, next < avoided ? avoided : workers.end());
    const std::vector<WorkerLoad> some(first, next);
    has_found = co_await probe(some);
  }
  is_searching_ = false;
  has_found_none_ = !has_found;
  next_search_ = host_.loop.now() + kPauseBetweenSearches;
  changed_.notify();
}

void Scout::refresh(const os::Address& filled) {
  std::vector<WorkerLoad> others = known();
  std::erase_if(others, [&](const WorkerLoad& worker) { return worker.address() == filled; });
  is_refreshing_ = true;
  probing_.spawn(probe_again(std::move(others)));
}

os::Task<> Scout::probe_again(std::vector<WorkerLoad> workers) {
  co_await probe(std::move(workers));
  is_refreshing_ = false;
  changed_.notify();
}

std::vector<WorkerLoad> Scout::prospects(const std::set<os::Address>& busy, size_t wanted) {
  const os::Time now = host_.loop.now();
  if (is_searching_ || now < next_look_) return {};
  if (now >= list_expires_) read_list();
  std::vector<WorkerLoad> workers = listed(busy);
  const auto avoided = [this](const WorkerLoad& worker) { return is_avoided(worker); };
  if (!std::ranges::all_of(list_, avoided)) std::erase_if(workers, avoided);
  const auto last_asked = [this](const WorkerLoad& worker) {
    const auto asked = asked_.find(worker.address());
    return asked != asked_.end() ? asked->second : os::Time::min();
  };
  std::erase_if(workers,
                [&](const auto& worker) { return last_asked(worker) > now - kFirstPause; });
  if (workers.empty()) return {};
  std::ranges::shuffle(workers, host_.random);
  // Every caller wants the quickest. Once most of those are taken, the rest are the better bet.
  const double quick = quick_among(list_);
  int taken = 0;
  for (const News& news : news_) {
    // By the list, since whatever takes a quick one's core also makes it report less.
    const auto listed = std::ranges::find(list_, news.load.address(), &WorkerLoad::address);
    if (listed == list_.end() || cores_of(*listed) < quick) continue;
    taken += has_a_free_core(news.load) && cores_of(news.load) >= quick ? -1 : 1;
  }
  std::ranges::stable_sort(workers, {}, [&](const WorkerLoad& worker) {
    return std::pair((cores_of(worker) >= quick) == (taken > 0), last_asked(worker));
  });
  // Only while most that it has asked were free, since a full fleet gains nothing by more probes.
  const size_t free = std::ranges::count_if(news_, has_a_free_core, &News::load);
  const size_t most =
      2 * free >= news_.size() ? std::clamp(wanted, kProbesInALook, kProbes) : kProbesInALook;
  if (workers.size() > most) workers.resize(most);
  return workers;
}

void Scout::look_at(std::vector<WorkerLoad> prospects) {
  next_look_ = host_.loop.now() + pause_between_looks_;
  probing_.spawn(probe_once(std::move(prospects)));
}

os::Task<> Scout::probe_once(std::vector<WorkerLoad> workers) {
  const os::Time asked = host_.loop.now();
  const os::Duration pause = pause_between_looks_;
  pause_between_looks_ = std::min(2 * pause, kLongestPause);
  co_await probe(std::move(workers));
  const auto was_free = [&](const News& news) {
    return news.asked == asked && has_a_free_core(news.load);
  };
  if (std::ranges::any_of(news_, was_free))
    pause_between_looks_ = std::min(pause + pause / 4, kLongestPause);
  changed_.notify();
}

void Scout::note_share(const os::Address& worker, double share) { shares_[worker] = share; }

std::shared_ptr<void> Scout::count(const os::Address& worker, os::Duration work) {
  auto& unanswered = scheduler_.unanswered_;
  const auto sent =
      unanswered.insert(unanswered.end(), {worker, host_.loop.now(), urgency_, work, digest_});
  return {&*sent, [&unanswered, sent](void*) { unanswered.erase(sent); }};
}

}  // namespace tickrec::schedule
