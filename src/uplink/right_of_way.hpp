#pragma once

#include "uplink/marker.hpp"

// Rooms often start together, and their first bases then fill a small machine for seconds. These
// two let a press go ahead of them (journal/pausing-for-presses.md).
namespace tickrec::uplink {

// Holds the machine's PressLock whenever somebody is waiting for one of this room's marks.
// On a full core, it also pauses the room's own checkpoints while a press has no answer.
os::Task<> claim_the_way(MarkContext& context, const Marker& marker);

// Until this room's first base is through, pauses it while another process holds that lock.
os::Task<> give_way(MarkContext& context, const Marker& marker);

}  // namespace tickrec::uplink
