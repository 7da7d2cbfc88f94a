// Carries the patch's write marks (docs/formats/marks.md) over to the grafted build. Making them
// anew would take tickrec-mark, and longer than the rest of the graft.
#pragma once

#include "graft/addresses.hpp"
#include "graft/image.hpp"

namespace tickrec::graft {

// The section for `image`, whose code must be in place. Empty if the patch has no marks, or they
// would not be right. The game is then tracked by page faults, and gets the same hashes.
Bytes moved_write_marks(const Placement& placement, const Addresses& addresses, const Image& image);

}  // namespace tickrec::graft
