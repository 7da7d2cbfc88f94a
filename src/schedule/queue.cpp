#include "schedule/queue.hpp"

#include <algorithm>
#include <map>

namespace tickrec::schedule {
namespace {

// A job shares a core with one that has so many times its own work left.
constexpr int kMuchLonger = 3;

}  // namespace

Queue::Place::Place(Queue& queue, Terms terms) : queue_(queue) {
  size_t waiting = 0;
  size_t own = 0;
  uint64_t token_served = 0;
  for (const Entry& other : queue.entries_) {
    if (other.terms.urgency != terms.urgency) continue;
    const bool is_own = other.terms.token == terms.token;
    if (is_own) token_served = other.token_served;
    waiting += other.started ? 0 : 1;
    own += is_own && !other.started ? 1 : 0;
  }
  if (own >= kMostWaiting || waiting >= kMostWaitingInAll)
    fail(Cause::kUnavailable, "this worker is busy; try again soon");
  const os::Time since =
      queue.loop_.now() - terms.age + (terms.is_an_offer ? kLongJob : os::Duration());
  entry_ = queue.entries_.insert(queue.entries_.end(),
                                 {std::move(terms), since, std::nullopt, token_served});
  queue.arrange();
}

Queue::Place::~Place() {
  queue_.entries_.erase(entry_);
  queue_.arrange();
}

os::Task<> Queue::Place::await_turn() {
  // One that is running may become long meanwhile, or leave its core unused.
  const std::chrono::milliseconds pause(entry_->terms.cores > 0 ? 250 : 1000);
  while (must_wait()) co_await queue_.changed_.wait_for(pause);
  entry_->started = queue_.loop_.now();
  ++queue_.starts_;
  for (Entry& other : queue_.entries_) {
    if (other.terms.token == entry_->terms.token) other.token_served = queue_.starts_;
  }
  queue_.arrange();
}

bool Queue::Place::must_wait() const { return !entry_->started && !queue_.may_start(*entry_); }

void Queue::Place::set_work(os::Duration work) { entry_->terms.work = work; }

void Queue::Place::set_forsaken(bool is_forsaken) {
  if (std::exchange(entry_->is_forsaken, is_forsaken) != is_forsaken) queue_.arrange();
}

WorkerLoad Queue::Place::rivals(double spare_cores) const {
  bool is_ahead = true;
  const auto is_a_rival = [&](const Entry& other) {
    is_ahead = is_ahead && &other != &*entry_;
    return is_ahead ||
           (other.started && &other != &*entry_ && other.terms.urgency == entry_->terms.urgency);
  };
  return queue_.load_of(is_a_rival, spare_cores);
}

os::Task<> Queue::pass(os::Task<> job, Urgency urgency, os::Duration work) {
  Place place(*this, {.urgency = urgency, .work = work});
  co_await place.await_turn();
  co_await job;
}

void Queue::arrange() {
  entries_.sort([](const Entry& one, const Entry& other) { return one.since < other.since; });
  std::map<std::pair<Urgency, std::string_view>, size_t> waiting;
  for (Entry& entry : entries_)
    entry.round = entry.started ? 0 : ++waiting[{entry.terms.urgency, entry.terms.token}];
  entries_.sort([](const Entry& one, const Entry& other) {
    return std::tie(one.terms.urgency, one.is_forsaken, one.round, one.token_served) <
           std::tie(other.terms.urgency, other.is_forsaken, other.round, other.token_served);
  });
  changed_.notify();
}

bool Queue::is_long(const Entry& entry) const {
  return entry.terms.work > kLongJob || (entry.started && loop_.now() > *entry.started + kLongJob);
}

os::Duration Queue::work_left(const Entry& entry, double spare_cores) const {
  const double speed = std::min(1.0, spare_cores / std::max(running(), 1U));
  const auto done = std::chrono::duration_cast<os::Duration>(
      (loop_.now() - entry.started.value_or(loop_.now())) * speed);
  // One that has outrun its estimate by far will probably take a while yet.
  return std::max(entry.terms.work - done, (done - entry.terms.work) / 2);
}

bool Queue::has_own_core(const Entry& entry, const std::vector<const Entry*>& ahead) const {
  const auto takes_core = [&](const Entry* other) {
    if (other->started && other->terms.uses_core && !other->terms.uses_core()) return false;
    if (entry.terms.is_an_offer) return true;
    return (is_long(entry) || !is_long(*other)) &&
           work_left(*other, entry.terms.cores) < kMuchLonger * entry.terms.work;
  };
  return entry.terms.cores == 0 ||
         std::ranges::count_if(ahead, takes_core) < whole_cores(entry.terms.cores);
}

bool Queue::has_slot(const Entry& entry, const std::vector<const Entry*>& ahead) const {
  if (entry.terms.urgency != protocol::Query::PERSON || is_long(entry))
    return ahead.size() < slots_;
  unsigned short_ahead = 0;
  unsigned long_running = 0;
  for (const Entry* other : ahead) {
    short_ahead += is_long(*other) ? 0 : 1;
    long_running += is_long(*other) && other->started ? 1 : 0;
  }
  return short_ahead < slots_ && short_ahead + long_running < 2 * slots_;
}

// One that cannot start holds up nobody, or a short job would wait for whatever that waits for.
bool Queue::may_start(const Entry& entry) const {
  std::vector<const Entry*> ahead;
  for (const Entry& other : entries_) {
    TICKREC_ASSERT(other.terms.urgency <= entry.terms.urgency);  // Rule 34.
    const bool runs = other.started ||
                      (!other.is_forsaken && has_slot(other, ahead) && has_own_core(other, ahead));
    if (&other == &entry) return runs;
    if (runs) ahead.push_back(&other);
  }
  return false;
}

unsigned Queue::running() const {
  return std::ranges::count_if(entries_,
                               [](const Entry& entry) { return entry.started.has_value(); });
}

WorkerLoad Queue::load_for(Urgency urgency, double spare_cores) const {
  return load_of([&](const Entry& entry) { return entry.terms.urgency <= urgency; }, spare_cores);
}

WorkerLoad Queue::load_of(const std::function<bool(const Entry&)>& counts,
                          double spare_cores) const {
  WorkerLoad load;
  load.set_slots(slots_);
  load.set_spare_cores(static_cast<float>(spare_cores));
  for (const Entry& entry : entries_) {
    if (counts(entry) && (entry.started || !entry.is_forsaken))
      add_job(load, work_left(entry, spare_cores));
  }
  return load;
}

}  // namespace tickrec::schedule
