#pragma once

#include "protocol/attendance.pb.h"
#include "worker/jobs.hpp"

namespace tickrec::worker {

struct ProofCounts {
  uint64_t verified = 0;
  uint64_t diverged = 0;
  uint64_t failed = 0;  // Could not be re-run at all.
  uint64_t sampled = 0;
};

// Re-runs a mark, and gives the result as its fact "proof". It also re-runs a few seconds of a live
// session of a new build, and marks the session if that diverges, so that a build which is not
// deterministic is found out before a tester needs it.
class Prover {
 public:
  Prover(os::Host& host, protocol::Gateways& gateways, Jobs& jobs, unsigned copies)
      : host_(host), gateways_(gateways), jobs_(jobs), copies_(copies) {}

  // As Player::verify().
  os::Task<protocol::Verify::Reply> verify(const protocol::Verify& order);
  const ProofCounts& counts() const { return counts_; }

 private:
  os::Task<protocol::Verify::Reply> prove(const protocol::Verify& order);
  os::Task<> sample(protocol::Sample sample);

  os::Host& host_;
  protocol::Gateways& gateways_;
  Jobs& jobs_;
  const unsigned copies_;
  ProofCounts counts_;
};

}  // namespace tickrec::worker
