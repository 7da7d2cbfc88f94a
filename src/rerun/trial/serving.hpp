#pragma once

#include <string>
#include <vector>

#include "rerun/trial/patch_run.hpp"

namespace tickrec::rerun {

enum class Serving : uint8_t {
  kWatch,     // The room replays the recorded actions, from the first of the steps to the last.
  kTakeOver,  // Clients play on from the first, as a new session.
};

// Restores the first of the trial's steps into memory files that outlive an exec. If the trial has
// a patch, `patch` is what start_to_show() gave, and otherwise null. Returns the value for
// room::kResumeVariable.
std::string prepare_resume(Recording& recording, const Trial& trial, const PatchRun* patch,
                           Serving serving);

}  // namespace tickrec::rerun
