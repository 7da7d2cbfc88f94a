#pragma once

#include "base/ids.hpp"
#include "ledger/state.pb.h"

// A Bloom filter of the purges that have no row any more, in rows that never total over 32 MiB
// (rule 19). It misses none. Of other marks, it takes about one in ten million for purged once a
// million have been forgotten, and one in 2,000 after ten million.
namespace tickrec::ledger {

// Of the one row that can name this mark.
Bytes filter_key(const MarkId& id);
// `row` is the one at filter_key(id).
bool may_name(const FilterRow& row, const MarkId& id);
void add_to(FilterRow& row, const MarkId& id);

}  // namespace tickrec::ledger
