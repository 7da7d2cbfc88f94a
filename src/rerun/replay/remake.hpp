// Much of a checkpoint is often still as it was at step 0. The game can make that again from its
// build, seed, config and set-up files, which may be far quicker than fetching it (rule 32).
#pragma once

#include <future>

#include "base/shared_bytes.hpp"
#include "rerun/replay/restorer.hpp"
#include "rerun/source/recording.hpp"

namespace tickrec::rerun {

// About how long that takes, if it is less than fetching what it would give of `checkpoint`.
std::optional<os::Duration> time_to_remake(Recording& recording, const format::Piece& checkpoint,
                                           const format::Piece& build);

// The objects of `checkpoint` that step 0 gives, or else the others. The manifest is among those.
std::vector<protocol::Wanted> objects_of(const format::SessionInfo& session,
                                         const format::Piece& checkpoint, bool remakeable);

// Has a sandboxed process make step 0 in `file`. That has ended when this returns or throws.
void create_step_0(const format::SessionInfo& session, BytesView readings,
                   std::future<SharedBytes>& library, const std::shared_ptr<WorldFile>& file);
// Has a sandboxed process make step 0 in `file`, while the caller goes on. The process and its
// memory are got ready while the library is still on its way. The result is false if the game fails
// or no library comes, and `file` then has any bytes. The recording must outlive it.
std::future<bool> remake_step_0(Recording& recording, std::future<SharedBytes> library,
                                std::shared_ptr<WorldFile> file);
// Tells which keys of `checkpoint` such a file should have. Nothing is checked yet.
KnownWorld as_step_0(std::shared_ptr<WorldFile> file, const format::Piece& checkpoint,
                     const format::Manifest& manifest);

}  // namespace tickrec::rerun
