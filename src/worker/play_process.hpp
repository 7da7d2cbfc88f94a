#pragma once

#include "os/real_host.hpp"
#include "schedule/play.hpp"
#include "worker/play_process.pb.h"

// A command's play runs in a process of its own. So it can be ended at once, its processor time is
// known exactly, and it leaves no memory behind on a machine that is there for rooms.
namespace tickrec::worker {

// Returns a serialised rerun::TrialResult, or throws what the play does. Cancelling it kills the
// process. `play` is told how far it has come.
os::Task<Bytes> play_in_a_process(os::RealHost& real, PlayInput input, int added_niceness,
                                  schedule::Play& play);

// All that such a process does: `tickrec play`.
void run_play_process();

}  // namespace tickrec::worker
