#pragma once

#include "ledger/client.hpp"
#include "recorder/store/store.hpp"

namespace tickrec::recorder {

// Imports into the ledger all the facts, tombstones and revoked tokens that are stored here, and
// returns the entry that has the last. They stay here too. If it throws, call it again.
os::Task<uint64_t> import_records(Store& store, ledger::Client& client, Bytes recorder_id);

}  // namespace tickrec::recorder
