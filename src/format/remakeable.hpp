// Which objects of a checkpoint are chunks of step 0, which a re-run can make again (rule 32). That
// is only a hint: whatever is made is checked by its hash.
#pragma once

#include <set>

#include "format/records.hpp"

namespace tickrec::format {

std::set<ObjectId> remakeable_objects(const Piece& checkpoint);
// Notes in `checkpoint` those that it has kept of an earlier one's.
void inherit_remakeable(Piece& checkpoint, const Piece& earlier);

}  // namespace tickrec::format
