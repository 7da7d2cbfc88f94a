// Whatever started `tickrec record` may end all that is left of it as it exits: a container, a
// systemd unit or a CI job. The uplink would go too, with the mark of a crash. So the server runs
// in a child, and the first process stays for as long as the uplink asks it to.
#pragma once

#include <csignal>

#include "base/fd.hpp"

namespace tickrec::server {

// Returns only in a new child, with the descriptor that its room is to give its uplinks. This
// process passes signals on to that child, and ends as it did once nobody holds the descriptor.
// Call it before any thread has started. Under a debugger it returns nothing, in this process.
Fd run_under_supervisor();

// A signal for a whole group of processes comes twice: by itself, and through the supervisor.
// Call this for each that arrives, in its handler. It is true for the second of such a pair.
bool is_echo(const siginfo_t& signal);

}  // namespace tickrec::server
