#pragma once

#include <map>

#include "base/ids.hpp"
#include "os/loop.hpp"
#include "protocol/inventory.pb.h"

namespace tickrec::recorder {

// Who is about to edit which mark: see ClaimMark. A restart forgets them.
class MarkClaims {
 public:
  protocol::ClaimMark::Reply answer(const protocol::ClaimMark& request, os::Time now) {
    std::erase_if(claims_, [&](const auto& entry) { return entry.second.until <= now; });
    const Claim asked{request.claimant(), now + std::chrono::milliseconds(request.time_ms())};
    Claim& claim = claims_.try_emplace(MarkId(request.mark()), asked).first->second;
    protocol::ClaimMark::Reply reply;
    reply.set_granted(claim.claimant == asked.claimant);
    if (reply.granted()) claim = asked;
    return reply;
  }

 private:
  struct Claim {
    uint64_t claimant;
    os::Time until;
  };

  std::map<MarkId, Claim> claims_;
};

}  // namespace tickrec::recorder
