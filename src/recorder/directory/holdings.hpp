#pragma once

#include "recorder/directory/registry.hpp"
#include "recorder/store/store.hpp"

// What the directory needs to know of a recorder's own store.
namespace tickrec::recorder {

// `id` is a mark's or a session's. Reservations do not count, and damaged copies do.
bool has(const Store& store, BytesView id);
std::vector<Bytes> all_ids(const Store& store);
// This recorder's part of a survey, with `self` as the holder. It counts as silent if damage may
// have taken a tombstone.
os::Task<protocol::Findings> find_in(Store& store, IdRange range, os::Address self);

}  // namespace tickrec::recorder
