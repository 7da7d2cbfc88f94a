// A function's static that was built before a hand-over keeps the value that the original gave it.
#pragma once

#include "rerun/trial.hpp"

namespace tickrec::rerun {

// With those guards cleared, so that their statics are built again when they are next reached.
// Nothing if none of them is set.
std::optional<Snapshot> with_statics_unbuilt(Snapshot start, const std::vector<uint64_t>& guards);

// For builds that have parted, and so cannot be compared. The path of a static that the patch, by
// `last`, builds otherwise than it was handed over, though the original does not.
std::optional<std::string> static_that_the_patch_builds_otherwise(
    const format::SessionInfo& session, const Snapshot& handed_over,
    const std::vector<uint64_t>& guards, Step last, const Trial& trial);

}  // namespace tickrec::rerun
