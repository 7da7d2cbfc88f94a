#pragma once

#include "recorder/store/holds.hpp"

namespace tickrec::recorder {

// Which marks of the bin to purge, to free `bytes`: those that were released first. But marks that
// share a checkpoint or a map free it only together, so one whose sharers stay is taken last. It
// stops before they would free over `most_bytes`.
std::vector<MarkId> choose_to_purge(const Holds& holds, uint64_t bytes, uint64_t most_bytes);
// Those that should first be paged in. It chooses among the oldest that are in memory.
std::vector<SessionId> paged_sessions_to_purge(const Holds& holds, const Catalogue& catalogue,
                                               uint64_t bytes);

}  // namespace tickrec::recorder
