#pragma once

#include <functional>

#include "uplink/options.hpp"

namespace tickrec::uplink {

// Sends this writer's sessions in the unsent folder, one at a time, and removes each once it is
// saved. It ends when none is left that it can read, however long that takes, and returns whether
// it could read them all. `new_spool` gives an empty file in memory.
os::Task<bool> send_unsent(os::Host& host, UplinkOptions options,
                           std::function<std::shared_ptr<os::File>()> new_spool);

}  // namespace tickrec::uplink
