// Which code changed a value. journal/blame.md
#pragma once

#include "rerun/causes/shown_build.hpp"
#include "rerun/causes/step_writes.hpp"

namespace tickrec::rerun {

struct Blame {
  StepRange searched;
  std::optional<std::string> value;  // At the last of those, unless it is absent.
  uint64_t changed_steps = 0;
  std::vector<ValueWrite> writes;  // Oldest first.
  StepSet unverified;
};

// Finds the steps after which the value differs, and lists the writes that changed it in the last
// `most_steps` of them. Throws as a Replay does, and kInvalid if the path is wrong or names a
// struct or a list.
Blame blame(ShownBuild& build, StepRange steps, const std::string& path, uint64_t most_steps,
            const Progress& progress);

Json to_json(const Blame& blame);

}  // namespace tickrec::rerun
