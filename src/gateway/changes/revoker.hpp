#pragma once

#include "gateway/changes/proposer.hpp"

namespace tickrec::gateway {

// Ends a token, and perhaps a certificate. The ledger takes no change of theirs from then on. The
// reply names the recorders that have not said that they know.
os::Task<protocol::RevokeToken::Reply> revoke(os::Host& host, const Index& index,
                                              Proposer& proposer, protocol::Caller caller,
                                              ledger::Revoke credentials);

}  // namespace tickrec::gateway
