#pragma once

#include "rerun/trial/patch_method.hpp"

namespace tickrec::rerun {

// The world of `recorded`, converted for the occasion's other build in a process of its own. Its
// program has had the `renames` already. Adds to `notes` what was done. Throws kRefused with a
// clause, or Unrecorded.
Snapshot convert_world(const Snapshot& recorded, const std::vector<std::string>& renames,
                       const Occasion& occasion, std::vector<std::string>& notes);

}  // namespace tickrec::rerun
