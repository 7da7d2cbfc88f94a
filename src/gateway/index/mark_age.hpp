#pragma once

#include <optional>

#include "gateway/index/mark.hpp"
#include "protocol/ledger.pb.h"

namespace tickrec::gateway {

// The moment at which ages are taken.
struct Now {
  os::Time steady;
  protocol::LedgerClock ledger;
};

// The time since a mark was saved or imported.
struct MarkAge {
  // It is at least this old, whatever any calendar says (rule 29).
  uint64_t least_ms = 0;
  // These two go by calendars, and so count the time for which the cluster was off.
  uint64_t least_by_date_ms = 0;
  uint64_t most_by_date_ms = UINT64_MAX;
  // It is at most this old, whatever its maker's calendar says, and however late its reports were.
  uint64_t most_ms = UINT64_MAX;
};

// All that a mark's age follows from.
struct Dates {
  int64_t made_unix_ms = 0;   // By its maker's calendar.
  int64_t noted_unix_ms = 0;  // These two are as in Mark.
  int64_t held_unix_ms = 0;
  bool is_from_backup = false;
  uint64_t enrolled_time_ms = 0;  // These four are as in Standing.
  int64_t enrolled_unix_ms = 0;
  std::optional<uint64_t> age_when_enrolled_ms;
  std::optional<int64_t> saved_after_unix_ms;
  std::optional<os::Time> made;  // These two are of its window, until it is enrolled.
  std::optional<os::Time> made_after;
};
Dates dates_of(const Mark& mark);

MarkAge age_of(const Dates& dates, const Now& now);

// Both are as in ledger::MarkRow. Neither is known if its holders have restarted since the mark
// was saved, or that was long ago.
struct Timing {
  std::optional<uint64_t> age_ms;
  std::optional<int64_t> saved_after_unix_ms;
};
Timing timed_by_holders(const Mark& mark, const Now& now);

}  // namespace tickrec::gateway
