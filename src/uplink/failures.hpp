#pragma once

#include <string>

#include "uplink/live_session.hpp"

// A room's crashes and hangs.
namespace tickrec::uplink {

// A step that does not end, or a deadlock among a server's threads.
bool is_hang(const shared_memory::RoomState& state);
// The note of its mark.
std::string describe_failure(const shared_memory::RoomState& state);

// A room that fails in a loop must not fill the share with marks of one bug, and nor must that bug
// use up the marks of another. This counts across a machine's sessions, by the room's name and
// build, and counts this failure if it says yes.
bool may_mark_failure(const LiveSession& session, const shared_memory::RoomState& state);

}  // namespace tickrec::uplink
