#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "base/ids.hpp"
#include "os/loop.hpp"
#include "protocol/inventory.pb.h"

namespace tickrec::recorder {

// Who is about to change which mark: see ClaimMarks. A restart forgets them.
class MarkClaims {
 public:
  protocol::ClaimMarks::Reply answer(const protocol::ClaimMarks& request, os::Time now) {
    std::vector<MarkId> marks(request.marks().begin(), request.marks().end());
    const bool is_ending = request.time_ms() == 0;
    std::erase_if(claims_, [&](const auto& entry) {
      return entry.second.until <= now || (is_ending && entry.second.attempt == request.attempt());
    });
    const auto is_anothers = [&](const MarkId& mark) {
      const auto claim = claims_.find(mark);
      return claim != claims_.end() && claim->second.claimant != request.claimant();
    };
    protocol::ClaimMarks::Reply reply;
    if (is_ending || std::ranges::any_of(marks, is_anothers)) return reply;
    const os::Time until = now + std::chrono::milliseconds(request.time_ms());
    for (const MarkId& mark : marks) claims_[mark] = {request.claimant(), request.attempt(), until};
    reply.set_granted(true);
    return reply;
  }

 private:
  struct Claim {
    uint64_t claimant;
    uint64_t attempt;
    os::Time until;
  };

  std::map<MarkId, Claim> claims_;
};

}  // namespace tickrec::recorder
