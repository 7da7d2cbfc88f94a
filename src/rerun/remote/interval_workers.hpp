#pragma once

#include "protocol/settings.hpp"
#include "rerun/remote/trial_request.hpp"

namespace tickrec::rerun {

// For Trial::workers: the cluster's workers, which fetch with the token in `settings`. Those are
// looked for only once there are intervals to play.
std::shared_ptr<IntervalWorkers> interval_workers(const protocol::Settings& settings,
                                                  const ClusterRecording& recording,
                                                  const Trial& trial, schedule::Urgency urgency);

}  // namespace tickrec::rerun
