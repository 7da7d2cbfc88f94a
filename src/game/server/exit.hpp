#pragma once

#include <cstddef>

namespace tickrec::ingame {

// exit() calls it after the handlers that are added later, and before those that there are now.
void add_exit_stage(void (*run)(const void*), const void* argument);

// Runs what a module has registered to run as it is closed, last first. Null means everyone's.
void run_exit_handlers(const void* module, size_t spared = 0);
// Ends the calling outside job, whose owner then makes that call. Only a server that has such jobs
// links it.
[[gnu::weak, gnu::visibility("hidden"), noreturn]] void exit_outside_job(void (*call)(int),
                                                                         int code);

}  // namespace tickrec::ingame
