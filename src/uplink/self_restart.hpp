#pragma once

// A room starts its uplink again whenever that dies. Once the room is gone, the uplink must do so
// itself, and it can: it still has the descriptors that the room gave it.
namespace tickrec::uplink {

// From now on, a crash calls restart_if_room_is_gone().
void restart_on_crash();
// Replaces this process with a new uplink, unless the room lives or there have been too many.
void restart_if_room_is_gone();

}  // namespace tickrec::uplink
