// What the machine knows of hosts, users and its own addresses. docs/formats/server.md has the form
// of each subject and answer. Any thread.
#pragma once

#include "game/io/machine_files.hpp"

namespace tickrec::game {

// It may wait for a name server.
MachineFiles::Result look_up_host(std::string_view subject);
MachineFiles::Result look_up_account(std::string_view subject);
MachineFiles::Result list_interfaces();

}  // namespace tickrec::game
