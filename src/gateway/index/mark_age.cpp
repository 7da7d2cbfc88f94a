#include "gateway/index/mark_age.hpp"

#include <algorithm>

#include "gateway/index/timing.hpp"
#include "protocol/access.hpp"

namespace tickrec::gateway {

std::optional<uint64_t> timed_by_holders_ms(const Mark& mark, os::Time now) {
  for (const KnownHold& hold : mark.holds) {
    if (hold.purpose == format::Hold::WINDOW && !hold.ended && hold.made &&
        now - *hold.made < kForget)
      return (now - *hold.made) / 1ms;
  }
  return std::nullopt;
}

MarkAge age_of(const Mark& mark, const Now& now) {
  MarkAge age;
  int64_t made_unix_ms = std::max<int64_t>(mark.info.made_unix_ms(), 0);
  if (mark.standing && mark.standing->enrolled_unix_ms != 0) {
    const Standing& standing = *mark.standing;
    const uint64_t before_ms = standing.age_when_enrolled_ms.value_or(0);
    age.is_timed = standing.age_when_enrolled_ms.has_value();
    age.least_ms = before_ms + std::max(now.ledger.time_ms(), standing.enrolled_time_ms) -
                   standing.enrolled_time_ms;
    if (age.is_timed) made_unix_ms = standing.enrolled_unix_ms - static_cast<int64_t>(before_ms);
    if (made_unix_ms > standing.enrolled_unix_ms + protocol::kCalendarToleranceMs) return age;
  } else if (const std::optional<uint64_t> timed_ms = timed_by_holders_ms(mark, now.steady)) {
    return {*timed_ms, timed_ms, true};
  }
  const int64_t dated_ms = now.ledger.unix_ms() - made_unix_ms;
  if (dated_ms >= -protocol::kCalendarToleranceMs)
    age.by_date_ms = std::max<uint64_t>(age.least_ms, std::max<int64_t>(dated_ms, 0));
  return age;
}

}  // namespace tickrec::gateway
