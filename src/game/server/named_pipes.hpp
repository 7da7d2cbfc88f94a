// A named pipe is a file of the machine. To read one that is empty would stop every thread, so a
// thread looks first, and lets the others run between its looks. Each look is a reading.
#pragma once

#include "game/runtime/open_files.hpp"
#include "game/server/polling.hpp"

namespace tickrec::ingame {

// Null unless it is one, and a thread of the server reads it.
OpenFile* named_pipe_of(int descriptor);
// As poll() would report them. It notes when to look again.
uint32_t events_of_named_pipe(OpenFile& pipe, Readiness& found);
// Returns once a read would not block. False, with errno set, if a signal came first.
bool await_named_pipe(int descriptor);

}  // namespace tickrec::ingame
