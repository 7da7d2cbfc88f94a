#pragma once

#include "rerun/causes/shown_build.hpp"

namespace tickrec::rerun {

struct ChangedSteps {
  uint64_t count = 0;
  std::vector<Step> latest;          // Oldest first.
  std::optional<std::string> value;  // At the last step searched, unless it is absent.
  StepSet unverified;
  // From shortly before the first of `latest`, if one was kept from which the last can be reached.
  std::optional<Snapshot> shortly_before;
};

// Finds the steps after which the value at `path` differs, and lists the last `most` of them. Parts
// of `steps` are searched side by side, each in its own world. Throws as a Replay does, and
// kInvalid if the path is wrong or names a struct or a list.
ChangedSteps find_changed_steps(ShownBuild& build, StepRange steps, const std::string& path,
                                uint64_t most, const Progress& progress);

}  // namespace tickrec::rerun
