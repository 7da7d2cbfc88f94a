// Both ends of Trial::elsewhere.
#pragma once

#include "rerun/trial/plays.hpp"

namespace tickrec::rerun {

// The endings of those tasks that workers have played. One in which the patch fails or is cut short
// is left out, since the proof needs that play itself.
std::map<PlayTask, Ending> play_elsewhere(const Plays& plays, std::vector<PlayTask> tasks);

// On a worker. `trial` has the proof's build, check, ignored paths and player's options. Throws
// kInvalid if the request makes no sense, and otherwise as run_trial() does.
Bytes play_share(Recording& recording, Trial trial, BytesView request);

}  // namespace tickrec::rerun
