// Which code changed a value. journal/blame.md
#pragma once

#include "rerun/causes/shown_build.hpp"
#include "rerun/causes/step_writes.hpp"

namespace tickrec::rerun {

struct BlameQuestion {
  std::string path;
  // Without `from`, the recorded build is searched before these steps too, until a write is found.
  StepChoice steps;
  // Asks for each write in so many of the last steps that changed it, and not only for the last.
  std::optional<uint64_t> listed_steps;
};

struct Blame {
  std::string path;
  StepRange searched;
  std::optional<std::string> value;  // At the last of those, unless it is absent.
  uint64_t changed_steps = 0;
  std::vector<ValueWrite> writes;  // Oldest first.
  StepSet unverified;
  unsigned silent_recorders = 0;  // If no write was found, and they may have earlier steps.
};

// Plays the trial's patch, or else the recorded build. The trial's steps are not used.
// Throws as a Replay does, kInvalid if the path is wrong or names a struct or a list, and kNotFound
// if no step has it.
Blame blame(Recording& recording, Trial trial, const BlameQuestion& question);

Json to_json(const Blame& blame);

}  // namespace tickrec::rerun
