// Much of a checkpoint is often still as it was at step 0. The game can make that again from its
// build, seed, config and set-up files, which may be far quicker than fetching it (rule 32).
#pragma once

#include "rerun/replay/restorer.hpp"
#include "rerun/source/recording.hpp"

namespace tickrec::rerun {

// About how long that takes, if it is less than fetching what it would give of `checkpoint`.
std::optional<os::Duration> time_to_remake(Recording& recording, const format::Piece& checkpoint,
                                           const format::Piece& build);

// The objects of `checkpoint` that step 0 gives, or else the others. The manifest is among those.
std::vector<protocol::Wanted> objects_of(const format::SessionInfo& session,
                                         const format::Piece& checkpoint, bool remakeable);

// Has a sandboxed process make step 0 in `file`, and tells which keys of `checkpoint` that should
// be. Nothing is checked yet. If the game fails, the result has no file, and `file` has any bytes.
KnownWorld remake_step_0(Recording& recording, BytesView library, const format::Piece& checkpoint,
                         const format::Manifest& manifest, const std::shared_ptr<WorldFile>& file);

}  // namespace tickrec::rerun
