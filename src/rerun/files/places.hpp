#pragma once

#include "rerun/files/room_files.hpp"

namespace tickrec::rerun {

// For each group, the folder of the room's machine that it stands for. Throws kInvalid if several
// fit one alike, or if none fits a folder that has no PATH.
std::vector<std::string> folders_for(const GivenFiles& given, const RoomFiles& room);

// A sentence on what the room read that the user may have meant, with a space before it.
std::string hint_for(const GivenFile& file, const RoomFiles& room);

}  // namespace tickrec::rerun
