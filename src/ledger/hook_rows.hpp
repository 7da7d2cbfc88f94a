#pragma once

#include "base/limits.hpp"
#include "ledger/rows.hpp"

// Webhooks' rows. The judge writes an event in the same entry as the change that it tells of, and
// erases it once a gateway has delivered it. journal/webhooks.md has the reasons.
namespace tickrec::ledger {

constexpr size_t kHookIdBytes = 4;
constexpr size_t kMostHooks = 16;
constexpr uint64_t kHookQueueBytes = 16 * limits::kMiB;  // Of the events that wait for one.

constexpr BytesView kHookRows = "h/";   // A hook's id: HookRow.
constexpr BytesView kEventRows = "v/";  // A hook's id, when it is due, and its sequence: EventRow.

inline Bytes hook_key(BytesView id) { return row_key(kHookRows, id); }
inline Bytes events_prefix(BytesView hook) { return row_key(kEventRows, hook); }

// Only servers may read such a row.
inline bool is_secret_key(BytesView key) { return key.starts_with(kHookRows); }

// These do not count towards a full ledger, so a dead receiver never stops an edit.
inline uint64_t event_bytes_in(const TotalsRow& totals) {
  uint64_t bytes = 0;
  for (const protocol::HookState& hook : totals.hooks()) bytes += hook.waiting_bytes();
  return bytes;
}

}  // namespace tickrec::ledger
