#pragma once

#include "game/io/machine_files.hpp"

namespace tickrec::game {

// This machine's answer, laid out as ingame::Fact says.
MachineFiles::Result ask_machine(ingame::Fact fact, const char* subject);

// As Request::kSetVariable has it.
MachineFiles::Result set_variable(const char* subject, const char* value, bool replaces);

// As nanosleep(), but a signal does not end it. Gives a negative errno if it fails.
int64_t sleep_through_signals(const timespec* time);

}  // namespace tickrec::game
