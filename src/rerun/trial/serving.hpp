#pragma once

#include <string>
#include <vector>

#include "rerun/trial/trial.hpp"

namespace tickrec::rerun {

enum class Serving : uint8_t {
  kWatch,     // The room replays the recorded actions, from the first of the steps to the last.
  kTakeOver,  // Clients play on from the first, as a new session.
};

// Restores the first of the trial's steps, with its patched build if it has one, into memory files
// that outlive an exec. `start` is vouch_for_patch()'s. Returns the value for
// room::kResumeVariable.
std::string prepare_resume(Recording& recording, const Trial& trial, Step start, Serving serving);

}  // namespace tickrec::rerun
