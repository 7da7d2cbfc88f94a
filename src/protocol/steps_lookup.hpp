#pragma once

#include "protocol/gateway.pb.h"
#include "protocol/seeds.hpp"

namespace tickrec::protocol {

// What a request with `wait_for_slow` gives each recorder.
constexpr os::Duration kTimeForSlowRecorder = std::chrono::seconds(8);

// Gets the pieces for some steps of a session from its recorders, starting with those that `found`
// names in its one match. If steps are lacking it looks for more recorders, and waits a little for
// any that a live room may be sending. Throws kUnavailable if no recorder of the session answers.
//
// Rule 37: in a large fleet it asks everybody only if none of `gateways` can name the recorders.
os::Task<LocateSteps::Reply> look_up_steps(Seeds& seeds, Findings found, LocateSteps request,
                                           Locating caller, Gateways* gateways = nullptr);

}  // namespace tickrec::protocol
