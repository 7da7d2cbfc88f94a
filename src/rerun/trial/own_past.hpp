// A patch that the recorded world does not suit makes its own past, beside the original.
#pragma once

#include "rerun/trial/patch_method.hpp"
#include "rerun/trial/world_cache.hpp"

namespace tickrec::rerun {

// A world that lacks what its build keeps outside it serves only as far as it has been tried.
enum class Serves : uint8_t { kAnySteps, kTheseSteps };

struct Reached {
  OwnWorld world;
  Serves serves;
  RecordedFiles files;
};

// The patch's own world of the trial's first step, if it sends the logged messages on the way
// there, is not seen to differ in any step, and then has the recorded values. `from_0` has both
// builds at step 0. It leaves stones on `trail`.
std::optional<Reached> play_own_past(const Occasion& occasion, const PatchedStart& from_0,
                                     const Trail& trail);

}  // namespace tickrec::rerun
