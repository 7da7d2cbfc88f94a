#pragma once

#include <vector>

#include "base/ids.hpp"
#include "ledger/client.hpp"
#include "protocol/gateway.pb.h"

// Questions about marks that are put to the keepers. Each throws kUnavailable.
namespace tickrec::ledger {

// With no quorum, it gives what any keeper has. Nor is it confirmed if the mark has no row, and may
// have been purged long ago.
os::Task<protocol::GetStanding::Reply> read_standing(Client& client, MarkId mark);
// What a holder may say of a mark, by the rows that `read` gives. Nothing, if it may be released.
using ReadRows = std::function<protocol::ReadLedger::Reply(const protocol::ReadLedger&)>;
std::optional<protocol::Vouch> vouch_for(const MarkId& mark, const ReadRows& read);
// As read_standing(), but the reply has only `marks`, purged or not.
os::Task<protocol::GetStanding::Reply> read_ids(Client& client, std::string hex_prefix);

// The purges of marks from `first` to `last`, in order, and up to `limit`. A purge is never undone,
// so any keeper's word will do.
os::Task<std::vector<format::Tombstone>> read_purges(Client& client, MarkId first, MarkId last,
                                                     size_t limit, os::Duration timeout);

struct Ends {
  std::vector<format::Tombstone> tombstones;
  std::vector<MarkId> perhaps_purged;  // Long ago: see Recognise.
};
// The purges of these marks and the withdrawals of their holds, confirmed by a quorum.
os::Task<Ends> read_ends(Client& client, std::vector<MarkId> marks);

}  // namespace tickrec::ledger
