// Holds a converted world against the one that the new build makes itself, from step 0.
#pragma once

#include "rerun/replay/replay.hpp"

namespace tickrec::rerun {

struct Likeness {
  bool is_same = false;
  // A clause about a value that the conversion may have got wrong. If there is none, the worlds
  // differ only in fields that have their recorded values, as after a tuning.
  std::optional<std::string> doubt;
};

// All three are of one step.
Likeness compare_with_own(const Snapshot& recorded, const Snapshot& converted, const Snapshot& own);

}  // namespace tickrec::rerun
