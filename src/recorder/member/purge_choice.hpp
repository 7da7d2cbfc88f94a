#pragma once

#include "recorder/store/holds.hpp"

namespace tickrec::recorder {

// Which marks of the bin to purge, to free `bytes`. It looks only at those that were released
// first, as far as that takes. Of them it chooses few: marks that share a checkpoint free it only
// together, and the rest would be lost for next to nothing. It stops before they would free over
// `most_bytes`.
std::vector<MarkId> choose_to_purge(const Holds& holds, uint64_t bytes, uint64_t most_bytes);

}  // namespace tickrec::recorder
