#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "schema/world_view.hpp"

namespace tickrec::doctor {

// Each word of `world` that points to memory of process `pid` which a restore does not bring back,
// as a clause such as "log points into libc.so.6". Lists at most kMostPlaces.
std::vector<std::string> escaped_pointers(const schema::WorldView& world, pid_t pid);

}  // namespace tickrec::doctor
