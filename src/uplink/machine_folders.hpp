#pragma once

#include "protocol/settings.hpp"
#include "uplink/options.hpp"

// Where a machine's uplinks keep what they share. A room's user may have no home that it can write
// to, so each of those folders has a spare that belongs to the user alone.
namespace tickrec::uplink {

// Sets the cache, the unsent folder with its spares and index, and the folder for Presence.
void choose_folders(const protocol::Settings& settings, UplinkOptions& options);

// The indexes of unsent folders that other users have, as far as this one may read them.
std::vector<os::Path> other_users_indexes();

}  // namespace tickrec::uplink
