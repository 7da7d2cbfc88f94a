#pragma once

#include "os/host.hpp"
#include "protocol/inventory.pb.h"

namespace tickrec::recorder {

// Rule 51, for a recorder that is to drop hot copies. Returns the places that the order's cold
// stores count as. Throws kUnavailable unless, for each, `copies` machines have the note, and have
// each just read its packs back from the same store.
os::Task<std::vector<std::string>> confirm_packs(os::Host& host, protocol::DropSpares order,
                                                 unsigned copies);

}  // namespace tickrec::recorder
