#pragma once

#include "gateway/index/index.hpp"
#include "ledger/hand_over.hpp"

// What an index has from a ledger that was superseded. After a rebuild it may be the only copy.
// Call these when the new ledger's snapshot has been heard, just before Index::end_snapshot().
namespace tickrec::gateway {

// Admissions, members and revocations.
ledger::HandOver cluster_rows_of(const Index& index, const ledger::Lineage& superseded);
// Those that the snapshot did not have. Their marks are enrolled again in the usual way.
ledger::HandOver lost_edits_of(const Index& index, const ledger::Lineage& superseded);

}  // namespace tickrec::gateway
