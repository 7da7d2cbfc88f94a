#pragma once

#include "base/shared_bytes.hpp"
#include "format/build.hpp"
#include "rerun/source/recording.hpp"

namespace tickrec::rerun {

bool is_large(const format::BuildManifest& manifest);

// The recording's library, in a memory file that all of this process's replays and players share.
// It comes from one of those, or from the cache, or is fetched. Throws as Recording::fetch_all().
SharedBytes large_library(Recording& recording, const format::Piece& build,
                          const format::BuildManifest& manifest, format::DebugInfo debug_info);

}  // namespace tickrec::rerun
