#pragma once

#include "protocol/settings.hpp"
#include "rerun/remote/play_account.hpp"
#include "rerun/remote/trial_request.hpp"

namespace tickrec::rerun {

struct PatchWorkers {
  // Of intervals. A proof's shares are always a batch.
  schedule::Urgency urgency = protocol::Query::PERSON;
  bool takes_shares = true;  // If not, a proof's other plays all stay with the caller.
  size_t most_plays = SIZE_MAX;
  bool is_cold = false;
  std::set<std::string> avoided_machines;  // By shares, unless no other responds.
  PlayAccount* account = nullptr;          // If set, it is told who played what.
};

// Has the cluster's workers play the intervals and proofs of `trial`, and of its copies with other
// patches or steps, beside the caller's own cores. They fetch with the token in `settings`, and are
// looked for only once there is such work. `recording` and the account must outlive those trials.
void use_workers(Trial& trial, const protocol::Settings& settings,
                 const ClusterRecording& recording, const PatchWorkers& options);

// A large patch is uploaded, and its list stands for it. Throws kUnavailable if it cannot be sent.
protocol::Query query_for(const TrialRequest& request, const Trial& trial,
                          const protocol::Settings& settings);

bool gives_older_verdicts(const protocol::WorkerLoad& worker);

}  // namespace tickrec::rerun
