#pragma once

namespace tickrec::ingame {

// As atexit() does.
void add_exit_handler(void (*run)(const void*), const void* argument);

// Runs what a module has registered to run as it is closed, last first. Null means everyone's.
void run_exit_handlers(const void* module);

}  // namespace tickrec::ingame
