#pragma once

#include "gateway/index/ledger_feed.hpp"
#include "gateway/index/mark_age.hpp"

namespace tickrec::gateway {

// As search_serialised(), but a list of released marks goes on to the purged ones that the index
// has forgotten, in order of id. The ledger has nothing of those but who released them, and when.
os::Task<Bytes> search_with_purged(const Index& index, LedgerFeed& feed,
                                   protocol::SearchMarks request, Now now);

}  // namespace tickrec::gateway
