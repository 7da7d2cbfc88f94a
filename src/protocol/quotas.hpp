#pragma once

#include "base/limits.hpp"
#include "base/text.hpp"
#include "protocol/quotas.pb.h"

namespace tickrec::protocol {

// The row of all quotas goes to every recorder, and stays small.
constexpr int kMostQuotas = 200;
constexpr uint32_t kHeaviestWeight = 1'000'000;

inline bool is_default(const Quota& quota) {
  return !quota.has_weight() && !quota.has_cap_percent();
}
inline uint32_t weight_of(const Quota& quota) { return quota.has_weight() ? quota.weight() : 1; }

// Throws kInvalid.
inline void check_quota(const Quota& quota) {
  if (quota.team().empty()) fail(Cause::kInvalid, "a quota needs the name of a room's token");
  check_text("the team's name", quota.team(), limits::kNameBytes);
  if (quota.team().starts_with(' ') || quota.team().ends_with(' '))
    fail(Cause::kInvalid, "'{}' starts or ends with a space", printable(quota.team()));
  if (quota.weight() > kHeaviestWeight)
    fail(Cause::kInvalid, "a weight is from 0 to {}", kHeaviestWeight);
  if (quota.cap_percent() > 100) fail(Cause::kInvalid, "a cap is from 0% to 100% of the share");
}

}  // namespace tickrec::protocol
