#pragma once

#include "game/elf/file.hpp"

namespace tickrec::game {

// A loaded library's pages are its file's, so they change or vanish if that is written over. This
// moves them to a sealed copy, with the same addresses, bytes and access. The dynamic loader and
// debuggers still know the library by its path. No other thread may be using it. Throws kSystem.
void detach_from_file(void* library_handle);

// After that, a profiler has no file to take names from. This makes the code anonymous memory, and
// lists its functions in /tmp/perf-PID.map, where perf then looks. If it cannot, names are lacking.
void name_code_for_profilers(void* library_handle, const elf::File& file);

}  // namespace tickrec::game
