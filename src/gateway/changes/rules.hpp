#pragma once

#include "gateway/changes/proposer.hpp"
#include "protocol/rules.pb.h"

// Rules are read from the ledger each time. The index has none of them.
namespace tickrec::gateway {

// With no quorum, it gives what any keeper has. Throws kUnavailable.
os::Task<protocol::ListRules::Reply> list_rules(ledger::Client& client);
// Throws as Proposer::propose().
os::Task<protocol::ChangeRule::Reply> change_rule(Proposer& proposer, protocol::Caller caller,
                                                  protocol::ChangeRule request);

}  // namespace tickrec::gateway
