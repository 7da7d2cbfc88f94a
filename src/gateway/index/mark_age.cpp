#include "gateway/index/mark_age.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "gateway/index/timing.hpp"
#include "protocol/access.hpp"

namespace tickrec::gateway {

namespace {

const KnownHold* timed_window(const Mark& mark) {
  const auto found = std::ranges::find_if(mark.holds, [](const KnownHold& hold) {
    return hold.purpose == format::Hold::WINDOW && !hold.ended && hold.made;
  });
  return found == mark.holds.end() ? nullptr : &*found;
}

Timing timing_of(std::optional<os::Time> made, std::optional<os::Time> made_after, const Now& now) {
  if (!made || now.steady - *made >= kForget) return {};
  Timing timing{.age_ms = (now.steady - *made) / 1ms};
  if (made_after)
    timing.saved_after_unix_ms = now.ledger.unix_ms() - (now.steady - *made_after) / 1ms;
  return timing;
}

MarkAge age_in_this_cluster(Dates mark, const Now& now) {
  if (mark.enrolled_unix_ms == 0) {
    const Timing timing = timing_of(mark.made, mark.made_after, now);
    mark.enrolled_time_ms = now.ledger.time_ms();
    mark.enrolled_unix_ms = now.ledger.unix_ms();
    mark.age_when_enrolled_ms = timing.age_ms;
    mark.saved_after_unix_ms = timing.saved_after_unix_ms;
  }
  const uint64_t before_ms = mark.age_when_enrolled_ms.value_or(0);
  MarkAge age;
  age.least_ms =
      before_ms + std::max(now.ledger.time_ms(), mark.enrolled_time_ms) - mark.enrolled_time_ms;
  const auto since = [&](int64_t unix_ms) {
    return std::max<uint64_t>(age.least_ms, std::max<int64_t>(now.ledger.unix_ms() - unix_ms, 0));
  };
  // A date that was then in the future is wrong.
  const auto is_possible = [&](int64_t unix_ms) {
    return unix_ms <=
           std::min(mark.enrolled_unix_ms, now.ledger.unix_ms()) + protocol::kCalendarToleranceMs;
  };

  const int64_t saved_by_unix_ms = mark.enrolled_unix_ms - static_cast<int64_t>(before_ms);
  age.least_by_date_ms = since(saved_by_unix_ms);
  boost::container::small_vector<int64_t, 2> dates{saved_by_unix_ms};
  if (mark.saved_after_unix_ms) {
    const int64_t after_unix_ms =
        std::min(std::max<int64_t>(*mark.saved_after_unix_ms, 0), saved_by_unix_ms);
    age.most_ms = age.least_by_date_ms + (saved_by_unix_ms - after_unix_ms);
    // Between the bounds, its own date is the best guess.
    const int64_t unix_ms = std::clamp(mark.made_unix_ms, after_unix_ms, saved_by_unix_ms);
    age.least_by_date_ms = since(unix_ms);
    dates = {unix_ms};
  } else if (!mark.age_when_enrolled_ms) {
    // A slow calendar can be wrong by any time, and a fast one only by that until the enrolment.
    const bool goes_by_holders =
        mark.held_unix_ms > 0 && is_possible(mark.held_unix_ms) &&
        (mark.held_unix_ms > mark.made_unix_ms || !is_possible(mark.made_unix_ms));
    dates = {goes_by_holders ? mark.held_unix_ms : std::max<int64_t>(mark.made_unix_ms, 0)};
    if (mark.noted_unix_ms > 0) dates.push_back(mark.noted_unix_ms);
  }
  dates.erase(std::remove_if(dates.begin(), dates.end(), std::not_fn(is_possible)), dates.end());
  if (dates.empty()) return age;
  const auto [earliest, latest] = std::ranges::minmax(dates);
  age.least_by_date_ms = std::max(age.least_by_date_ms, since(latest));
  age.most_by_date_ms = std::max(age.least_by_date_ms, since(earliest));
  return age;
}

}  // namespace

Timing timed_by_holders(const Mark& mark, const Now& now) {
  const KnownHold* const window = timed_window(mark);
  return window != nullptr ? timing_of(window->made, window->made_after, now) : Timing();
}

Dates dates_of(const Mark& mark) {
  Dates dates{mark.info.made_unix_ms(), mark.noted_unix_ms, mark.held_unix_ms};
  // Release 0.2.0 did not say `recovered`.
  dates.is_from_backup =
      mark.session.recovered() ||
      (mark.session.imported() && mark.info.origin() != format::MarkInfo::IMPORT);
  if (mark.standing && mark.standing->enrolled_unix_ms != 0) {
    dates.enrolled_time_ms = mark.standing->enrolled_time_ms;
    dates.enrolled_unix_ms = mark.standing->enrolled_unix_ms;
    dates.age_when_enrolled_ms = mark.standing->age_when_enrolled_ms;
    dates.saved_after_unix_ms = mark.standing->saved_after_unix_ms;
  } else if (const KnownHold* window = timed_window(mark)) {
    dates.made = window->made;
    dates.made_after = window->made_after;
  }
  return dates;
}

MarkAge age_of(const Dates& dates, const Now& now) {
  MarkAge age = age_in_this_cluster(dates, now);
  // It was saved before it came here, and only its maker's calendar says when.
  if (dates.is_from_backup) {
    const uint64_t dated_ms =
        std::max<int64_t>(now.ledger.unix_ms() - std::max<int64_t>(dates.made_unix_ms, 0), 0);
    age.least_by_date_ms = std::max(age.least_by_date_ms, dated_ms);
    age.most_ms = UINT64_MAX;
    age.most_by_date_ms = std::max(age.most_by_date_ms, dated_ms);
  }
  return age;
}

}  // namespace tickrec::gateway
