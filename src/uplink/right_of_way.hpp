#pragma once

#include <functional>

#include "protocol/pacer.hpp"
#include "uplink/streams.hpp"

namespace tickrec::uplink {

// Rooms often start together, and their first bases then fill a small machine for seconds. Until
// this room's is through, it stands aside for any room or recorder of its machine for which a
// tester is waiting, and asks the same of the other rooms (journal/young-rooms.md).
os::Task<> share_the_way(LiveSession& session, const Streams& streams, protocol::Pacer& pacer,
                         std::function<bool()> is_awaited);

}  // namespace tickrec::uplink
