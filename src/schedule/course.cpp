#include "schedule/course.hpp"

#include <algorithm>
#include <ranges>

#include "base/error.hpp"

namespace tickrec::schedule {

Course::Course(std::vector<Segment> segments) : wanted_(segments.size()) {
  TICKREC_ASSERT(!segments.empty());
  for (const Segment& segment : segments) entries_.push_back({segment});
}

bool Course::is_complete() const {
  return std::ranges::all_of(entries_ | std::views::take(wanted_),
                             [](const Entry& any) { return any.finished.has_value(); });
}

bool Course::can_start(size_t place) const {
  const Entry& entry = entries_[place];
  return place == 0 || (entry.segment.can_start && !entry.is_distrusted && !is_in_one_piece_);
}

void Course::finish(size_t place, Finished finished) {
  TICKREC_ASSERT(finished.origin <= place && place < size());
  if (is_finished(place) || !can_start(finished.origin)) return;
  entries_[place].finished = std::move(finished);
  find_end();
  check_join(place);
  check_join(place + 1);
}

void Course::find_end() {
  const auto last = std::ranges::find_if(
      entries_, [](const Entry& any) { return any.finished && any.finished->played.ends_job(); });
  wanted_ = std::min<size_t>(last - entries_.begin() + 1, size());
  for (Entry& entry : entries_ | std::views::drop(wanted_)) entry.finished.reset();
}

void Course::check_join(size_t later) {
  if (later == 0 || later >= wanted_ || !is_finished(later - 1) || !is_finished(later)) return;
  const Finished& before = *entries_[later - 1].finished;
  const Finished& after = *entries_[later].finished;
  if (before.played.exit_hash() == after.played.entry_hash()) return;
  if (is_in_one_piece_) fail(Cause::kUnavailable, "two workers reached different worlds");
  const size_t origin = after.origin;
  entries_[later].finished.reset();
  note_failure(later, origin);
}

void Course::distrust_start(size_t origin) { entries_[origin].is_distrusted = true; }

void Course::note_failure(size_t place, size_t origin) {
  if (place >= wanted_) return;
  distrust_start(origin);
  if (std::exchange(entries_[place].has_failed, true)) {
    is_in_one_piece_ = true;
    for (Entry& entry : entries_) {
      if (entry.finished && entry.finished->origin != 0) entry.finished.reset();
    }
  }
  find_end();
}

std::vector<Course::Finished> Course::take() {
  std::vector<Finished> all;
  for (Entry& entry : entries_ | std::views::take(wanted_)) {
    TICKREC_ASSERT(entry.finished.has_value());  // Rule 33.
    TICKREC_ASSERT(all.empty() ||
                   all.back().played.exit_hash() == entry.finished->played.entry_hash());
    all.push_back(*std::exchange(entry.finished, std::nullopt));
  }
  return all;
}

}  // namespace tickrec::schedule
