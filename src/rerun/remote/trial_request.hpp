#pragma once

#include "protocol/settings.hpp"
#include "rerun/remote/pieces.hpp"
#include "rerun/source/cluster_recording.hpp"
#include "rerun/trial/trial.hpp"

// A trial on its way to a worker, and what the worker does with it.
namespace tickrec::rerun {

// It lacks the patched build.
TrialRequest request_for(const ClusterRecording& recording, const Trial& trial);
TrialRequest request_for(const format::SessionInfo& session, const Trial& trial);

// Throws as run_trial() does. `patched` is empty if there is none. With `settings`, a batch's case
// offers its intervals to other workers.
TrialResult carry_out(const TrialRequest& request, Bytes patched, const Cluster& cluster,
                      const PlayWatcher& watcher = {},
                      const protocol::Settings* settings = nullptr);
// For a process that plays for someone else, before it starts a thread. A verdict must not depend
// on the variables of whoever happens to play.
void take_callers_environment(const TrialRequest& request);

}  // namespace tickrec::rerun
