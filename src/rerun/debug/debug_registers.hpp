#pragma once

#include <sys/user.h>

#include <cstddef>

namespace tickrec::rerun {

// x86-64's debug registers: four addresses, which of them were hit, and how each is watched.
constexpr size_t kDebugRegisters = 4, kStatusRegister = 6, kControlRegister = 7;

// Its offset, for PTRACE_PEEKUSER and PTRACE_POKEUSER.
constexpr size_t debug_register(size_t number) { return offsetof(user, u_debugreg) + number * 8; }

// Found by trying one, since a virtual machine may accept a watchpoint and never set it off.
// TICKREC_NO_DEBUG_REGISTERS=1 makes it false.
bool has_debug_registers();

}  // namespace tickrec::rerun
