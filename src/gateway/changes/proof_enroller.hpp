#pragma once

#include "gateway/changes/enroller.hpp"
#include "protocol/attendance.pb.h"

namespace tickrec::gateway {

// Puts the proofs that holders report to the ledger, in batches. One that is lost here costs
// little: its mark is named again, and its holder still has it.
class ProofEnroller {
 public:
  ProofEnroller(os::Host& host, const Index& index, Proposer& proposer, Enroller& enroller);

  // One that is malformed is left out.
  void take(const protocol::Proof& proof);

 private:
  os::Task<> keep_enrolling();
  os::Task<> enrol(std::vector<protocol::Proof> proofs);

  os::Host& host_;
  const Index& index_;
  Proposer& proposer_;
  Enroller& enroller_;
  std::map<MarkId, protocol::Proof> waiting_;
  os::Signal taken_;
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
