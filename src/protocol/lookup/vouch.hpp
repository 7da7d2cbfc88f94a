#pragma once

#include <chrono>

#include "protocol/lookup/vouch.pb.h"

namespace tickrec::protocol {

// How long a lease lasts, from the start of a round of its leader. A release waits this long for a
// silent holder or a lost leader. Running servers of different releases rely on it, so it must
// never grow.
constexpr std::chrono::milliseconds kLeaseTerm{2250};
// Whoever waits for a lease to end adds this, for clocks that differ.
constexpr std::chrono::milliseconds kLeaseMargin{250};

// A paused machine's clocks may stand still, so that it takes an old lease for a running one. The
// asker's calendar shows that. One that is behind the ledger's would not, and so accepts no lease.
inline bool is_current(const Vouch& vouch, int64_t asked_unix_ms, int64_t answered_unix_ms) {
  return asked_unix_ms < vouch.until_unix_ms() &&
         vouch.until_unix_ms() <= answered_unix_ms + (kLeaseTerm + kLeaseMargin).count();
}

}  // namespace tickrec::protocol
