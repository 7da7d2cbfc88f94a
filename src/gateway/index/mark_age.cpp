#include "gateway/index/mark_age.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "gateway/index/timing.hpp"
#include "protocol/access.hpp"

namespace tickrec::gateway {

Timing timed_by_holders(const Mark& mark, const Now& now) {
  for (const KnownHold& hold : mark.holds) {
    if (hold.purpose != format::Hold::WINDOW || hold.ended || !hold.made ||
        now.steady - *hold.made >= kForget)
      continue;
    Timing timing{.age_ms = (now.steady - *hold.made) / 1ms};
    if (hold.made_after)
      timing.saved_after_unix_ms = now.ledger.unix_ms() - (now.steady - *hold.made_after) / 1ms;
    return timing;
  }
  return {};
}

namespace {

MarkAge age_in_this_cluster(const Mark& mark, const Now& now) {
  const bool is_enrolled = mark.standing && mark.standing->enrolled_unix_ms != 0;
  const Timing timing = is_enrolled ? Timing() : timed_by_holders(mark, now);
  const Standing standing = is_enrolled
                                ? *mark.standing
                                : Standing{.enrolled_time_ms = now.ledger.time_ms(),
                                           .enrolled_unix_ms = now.ledger.unix_ms(),
                                           .age_when_enrolled_ms = timing.age_ms,
                                           .saved_after_unix_ms = timing.saved_after_unix_ms};
  const uint64_t before_ms = standing.age_when_enrolled_ms.value_or(0);
  MarkAge age;
  age.least_ms = before_ms + std::max(now.ledger.time_ms(), standing.enrolled_time_ms) -
                 standing.enrolled_time_ms;
  const auto since = [&](int64_t unix_ms) {
    return std::max<uint64_t>(age.least_ms, std::max<int64_t>(now.ledger.unix_ms() - unix_ms, 0));
  };
  // A date that was then in the future is wrong.
  const auto is_possible = [&](int64_t unix_ms) {
    return unix_ms <= std::min(standing.enrolled_unix_ms, now.ledger.unix_ms()) +
                          protocol::kCalendarToleranceMs;
  };

  const int64_t saved_by_unix_ms = standing.enrolled_unix_ms - static_cast<int64_t>(before_ms);
  age.least_by_date_ms = since(saved_by_unix_ms);
  boost::container::small_vector<int64_t, 2> dates{saved_by_unix_ms};
  if (standing.saved_after_unix_ms) {
    const int64_t after_unix_ms =
        std::min(std::max<int64_t>(*standing.saved_after_unix_ms, 0), saved_by_unix_ms);
    age.most_ms = age.least_by_date_ms + (saved_by_unix_ms - after_unix_ms);
    // Between the bounds, its own date is the best guess.
    const int64_t unix_ms = std::clamp(mark.info.made_unix_ms(), after_unix_ms, saved_by_unix_ms);
    age.least_by_date_ms = since(unix_ms);
    dates = {unix_ms};
  } else if (!standing.age_when_enrolled_ms) {
    dates = {std::max<int64_t>(mark.info.made_unix_ms(), 0)};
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

MarkAge age_of(const Mark& mark, const Now& now) {
  MarkAge age = age_in_this_cluster(mark, now);
  // One that came from a backup was saved before that, and only its maker's calendar says when.
  // Release 0.2.0 did not say `recovered`.
  if (mark.session.recovered() ||
      (mark.session.imported() && mark.info.origin() != format::MarkInfo::IMPORT)) {
    const uint64_t dated_ms =
        std::max<int64_t>(now.ledger.unix_ms() - std::max<int64_t>(mark.info.made_unix_ms(), 0), 0);
    age.least_by_date_ms = std::max(age.least_by_date_ms, dated_ms);
    age.most_ms = UINT64_MAX;
    age.most_by_date_ms = std::max(age.most_by_date_ms, dated_ms);
  }
  return age;
}

}  // namespace tickrec::gateway
