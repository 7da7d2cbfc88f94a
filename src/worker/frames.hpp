#pragma once

#include <string>

#include "rerun/trial/timeline.hpp"

namespace tickrec::worker {

// What the game draws at up to `count` steps, `every` apart, as the JSON object that
// docs/api.md describes. Throws kInvalid if `first` is outside the timeline.
std::string pack_frames(const rerun::Timeline& timeline, Step first, uint64_t count,
                        uint64_t every);

}  // namespace tickrec::worker
