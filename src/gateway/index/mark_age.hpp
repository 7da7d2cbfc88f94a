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
  // By the calendars, unless they are plainly wrong. It counts the time that the cluster was off.
  std::optional<uint64_t> by_date_ms;
  // A holder timed it from the start, so the date is not that of its maker's calendar.
  bool is_timed = false;
};

MarkAge age_of(const Mark& mark, const Now& now);

// Nothing, if its holders have restarted since, or that was long ago.
std::optional<uint64_t> timed_by_holders_ms(const Mark& mark, os::Time now);

}  // namespace tickrec::gateway
