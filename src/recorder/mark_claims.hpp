#pragma once

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/ids.hpp"
#include "os/loop.hpp"
#include "protocol/inventory.pb.h"

namespace tickrec::recorder {

// Who is about to change which mark: see ClaimMarks. A restart forgets them.
class MarkClaims {
 public:
  protocol::ClaimMarks::Reply answer(const protocol::ClaimMarks& request, os::Time now) {
    const std::set<MarkId> marks(request.marks().begin(), request.marks().end());
    const bool is_ending = request.time_ms() == 0;
    std::erase_if(claims_, [&](const auto& entry) {
      const auto& [mark, claim] = entry;
      if (is_ending && claim.attempt == request.attempt()) return true;
      const bool is_settled = !claim.for_release || (request.edited() && marks.contains(mark));
      return claim.until <= now && is_settled;
    });
    protocol::ClaimMarks::Reply reply;
    if (is_ending) return reply;
    for (const MarkId& mark : marks) {
      const auto [first, last] = claims_.equal_range(mark);
      for (const auto& [id, claim] : std::ranges::subrange(first, last)) {
        if (claim.until > now && claim.claimant != request.claimant()) return {};
        if (claim.until <= now) reply.add_may_be_released(mark.bytes());
      }
    }
    const Claim claim{request.claimant(), request.attempt(),
                      now + std::chrono::milliseconds(request.time_ms()), request.for_release()};
    for (const MarkId& mark : marks) {
      const auto [first, last] = claims_.equal_range(mark);
      const auto taken_over =
          std::find_if(first, last, [](const auto& entry) { return !entry.second.for_release; });
      if (taken_over != last) claims_.erase(taken_over);
      claims_.emplace(mark, claim);
    }
    reply.set_granted(true);
    return reply;
  }

 private:
  struct Claim {
    uint64_t claimant;
    uint64_t attempt;
    os::Time until;
    bool for_release;  // It is then neither taken over nor forgotten when it runs out.
  };

  std::multimap<MarkId, Claim> claims_;
};

}  // namespace tickrec::recorder
