#pragma once

#include "rerun/debug/tracee.hpp"

// A process's registers and libraries, in the forms that gdb expects of x86-64 Linux.
namespace tickrec::rerun {

// All of them, in hexadecimal.
std::string registers_for_gdb(Registers registers);
// `number` is gdb's. Throws kInvalid if there is no such register of that size.
void set_register(Registers& registers, uint64_t number, BytesView value);

// As XML. `process` is a player. The game is left out, since gdb takes that for the program.
std::string libraries_for_gdb(const Tracee& process, pid_t pid);

}  // namespace tickrec::rerun
