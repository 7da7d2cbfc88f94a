#pragma once

#include "protocol/settings.hpp"
#include "uplink/options.hpp"

// Where a machine's uplinks keep what they share. A room's user may have no home that it can write
// to, so each of those folders has a spare that belongs to the user alone.
namespace tickrec::uplink {

// Sets the cache, the unsent folder with its spares and index, and the folder for Presence.
void choose_folders(const protocol::Settings& settings, UplinkOptions& options);

// The indexes of unsent folders that other users have.
std::vector<os::Path> other_users_indexes();
// Their folders for Presence, as far as this user may enter them.
std::vector<os::Path> other_users_presence();
bool may_enter(const os::Path& folder);

}  // namespace tickrec::uplink
