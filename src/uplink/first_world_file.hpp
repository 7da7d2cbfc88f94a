#pragma once

#include "os/disk.hpp"
#include "sdk/shared_memory/room_feed.hpp"

// A session's first world as it is, for the time that its base takes to compress. Rooms that start
// together may put that off for seconds. docs/formats/rescue.md has the layout.
namespace tickrec::uplink {

// The file is left short if the world leaves the room's memory meanwhile.
void write_first_world(shared_memory::RoomFeed& room, os::File& file);
// The first base. Nothing if the file is short or damaged.
std::optional<format::Packed> pack_first_world(os::File& file,
                                               const shared_memory::SessionStart& start);

}  // namespace tickrec::uplink
