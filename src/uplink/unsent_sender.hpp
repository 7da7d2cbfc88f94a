#pragma once

#include <functional>

#include "uplink/options.hpp"

namespace tickrec::uplink {

enum class OnRefusal : uint8_t { kGiveUp, kKeepTrying };

// Sends this writer's sessions in the unsent folder, one at a time, and removes each once it is
// saved. It waits for any outage, and for uplinks whose rooms have just ended. Returns why each
// session that is left could not be sent. `new_spool` gives an empty file in memory.
os::Task<std::vector<Error>> send_unsent(os::Host& host, UplinkOptions options,
                                         OnRefusal on_refusal,
                                         std::function<std::shared_ptr<os::File>()> new_spool);

// The RescueFiles of rooms that recorded to `folder`, and were killed with their uplinks.
std::vector<os::Path> killed_recordings_in(os::Disk& disk, const os::Path& folder);
// Adds what those have to their recordings. Returns why each that is left could not be finished.
os::Task<std::vector<Error>> finish_killed_recordings(
    os::Host& host, os::Path folder, std::function<std::shared_ptr<os::File>()> new_spool);

}  // namespace tickrec::uplink
