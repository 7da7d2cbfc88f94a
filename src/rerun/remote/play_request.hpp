#pragma once

#include "rerun/remote/play.pb.h"
#include "rerun/source/cluster_recording.hpp"
#include "rerun/trial/trial.hpp"

// A trial on its way to a worker, and what the worker does with it.
namespace tickrec::rerun {

// It lacks the patched build.
PlayRequest request_for(const ClusterRecording& recording, const Trial& trial);

// Throws as run_trial() does. `patched` is empty if there is none.
PlayResult carry_out(const PlayRequest& request, Bytes patched, const Cluster& cluster);

}  // namespace tickrec::rerun
