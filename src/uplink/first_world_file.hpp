#pragma once

#include "os/disk.hpp"
#include "sdk/shared_memory/room_feed.hpp"

// A session's first world as it is, for the time that its base takes to compress. Rooms that start
// together may put that off for seconds. docs/formats/rescue.md has the layout.
namespace tickrec::uplink {

// As RoomFeed::read_first_world. The file is left short if that stops early.
using ReadWorld = std::function<bool(const shared_memory::RoomFeed::TakeChunk&)>;
void write_first_world(const ReadWorld& read_world, os::File& file);
// The first base. Nothing if the file is short or damaged.
std::optional<format::Packed> pack_first_world(os::File& file,
                                               const shared_memory::SessionStart& start);

}  // namespace tickrec::uplink
