#pragma once

#include <map>

#include "gateway/changes/proposer.hpp"
#include "protocol/quotas.pb.h"

// Quotas are read from the ledger each time. The index has none of them.
namespace tickrec::gateway {

// By name, on all the recorders that are up.
std::map<std::string, protocol::TeamUsage> usage_of_teams(const Fleet& fleet);
// With no quorum, it gives what any keeper has. Throws kUnavailable.
os::Task<protocol::ListQuotas::Reply> list_quotas(ledger::Client& client, const Fleet& fleet);
// Returns once the recorders have heard, if that is soon. Throws as Proposer::propose().
os::Task<protocol::SetQuota::Reply> set_quota(os::Host& host, const Fleet& fleet,
                                              Proposer& proposer, Receipt receipt,
                                              protocol::SetQuota request);

}  // namespace tickrec::gateway
