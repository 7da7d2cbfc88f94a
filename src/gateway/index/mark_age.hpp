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
  // A holder timed it from the start, so the date is not that of its maker's calendar.
  bool is_timed = false;
};

// `upgraded_unix_ms` is as in ledger::TotalsRow.
MarkAge age_of(const Mark& mark, const Now& now, int64_t upgraded_unix_ms);

// Nothing, if its holders have restarted since, or that was long ago.
std::optional<uint64_t> timed_by_holders_ms(const Mark& mark, os::Time now);

}  // namespace tickrec::gateway
