#pragma once

#include "rerun/trial/patch_method.hpp"

namespace tickrec::rerun {

// For a build that first fails the check where the original does, when it plays on from `world`.
// Gives the step of the marked failure, if that is a later one and the build does not have it.
std::optional<Step> missing_marked_failure(const Snapshot& recorded, const Snapshot& world,
                                           const Occasion& occasion);

}  // namespace tickrec::rerun
