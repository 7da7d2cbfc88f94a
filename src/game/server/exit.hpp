#pragma once

#include <cstddef>

namespace tickrec::ingame {

// Each of these runs some of the handlers that atexit() and its kin have added, last first.
// Those of a module. Null means everyone's.
void run_exit_handlers(const void* module);
// Those that were added in a stage, but for modules'. Stages are numbered from 0.
void run_exit_stage(size_t stage);
// Those that have been added since the last stage ended.
void run_latest_exit_handlers();

void end_exit_stage();

// Ends the calling outside job, whose owner then makes that call. Only a server that has such jobs
// links it.
[[gnu::weak, gnu::visibility("hidden"), noreturn]] void exit_outside_job(void (*call)(int),
                                                                         int code);

}  // namespace tickrec::ingame
