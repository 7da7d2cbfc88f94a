#include "schedule/queue.hpp"

#include <algorithm>

namespace tickrec::schedule {

os::Task<> Queue::pass(os::Task<> job, Urgency urgency, os::Duration work) {
  const auto waits_too = [&](const Entry& other) {
    return other.urgency == urgency && !other.started;
  };
  if (std::cmp_greater_equal(std::ranges::count_if(entries_, waits_too), kMostWaiting))
    fail(Cause::kUnavailable, "this worker is busy; try again soon");
  const auto place = entries_.insert(
      std::ranges::upper_bound(entries_, urgency, {}, &Entry::urgency), {urgency, work});
  const auto leave = [place](Queue* queue) {
    queue->entries_.erase(place);
    queue->changed_.notify();
  };
  const std::shared_ptr<Queue> at_exit(this, leave);
  while (!may_start(*place)) co_await changed_.wait();
  place->started = loop_.now();
  co_await job;
}

bool Queue::may_start(const Entry& entry) const {
  unsigned ahead = 0;
  for (auto other = entries_.begin(); &*other != &entry; ++other, ++ahead)
    TICKREC_ASSERT(other->urgency <= entry.urgency);  // Rule 34.
  return ahead < slots_;
}

unsigned Queue::running() const {
  return std::ranges::count_if(entries_,
                               [](const Entry& entry) { return entry.started.has_value(); });
}

WorkerLoad Queue::load_for(Urgency urgency, double spare_cores) const {
  WorkerLoad load;
  load.set_slots(slots_);
  load.set_spare_cores(static_cast<float>(spare_cores));
  const double speed = std::min(1.0, spare_cores / std::max(running(), 1U));
  for (const Entry& entry : entries_) {
    if (entry.urgency > urgency) break;
    const auto done = std::chrono::duration_cast<os::Duration>(
        (loop_.now() - entry.started.value_or(loop_.now())) * speed);
    // One that has outrun its estimate by far will probably take a while yet.
    add_job(load, std::max(entry.work - done, (done - entry.work) / 2));
  }
  return load;
}

}  // namespace tickrec::schedule
