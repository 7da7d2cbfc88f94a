#pragma once

#include "gateway/index/ledger_feed.hpp"
#include "protocol/access.hpp"

// What `tickrec status` warns of. Each warning names its cause and what to do.
namespace tickrec::gateway {

// Marks that lack copies, and recorders that are silent or full.
void warn_of_index(protocol::GetStatus::Reply& status, const Index& index, os::Time now);
// So many marks need a copy for which no recorder has room.
void warn_of_refused_copies(protocol::GetStatus::Reply& status, const Index& index, size_t marks);
// Tokens of servers and rooms that end soon, or are being refused because they have ended.
void warn_of_tokens(protocol::GetStatus::Reply& status, const Index& index,
                    const protocol::Gatekeeper& gatekeeper, int64_t now_unix_ms);
// Whatever keeps changes waiting.
void warn_of_ledger(protocol::GetStatus::Reply& status, const Index& index, const LedgerFeed& feed);
// Servers whose calendars differ from the others'.
void warn_of_calendars(protocol::GetStatus::Reply& status, const Index& index,
                       const os::Loop& clock, int64_t agreed_unix_ms);

}  // namespace tickrec::gateway
