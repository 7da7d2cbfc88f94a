// What the constructors of an engine that owns its memory do to the disk is not recorded, and they
// get real descriptors, which any thread may use. But they run again in a take-over and in a served
// re-run, and must leave the recorded room's files alone.
#pragma once

#include <optional>

#include "game/runtime/open_files.hpp"

namespace tickrec::ingame {

// Each gives the call's result as libc would, or nothing if libc is to make the call itself.
// `number` and `other` are as `request` has them.
std::optional<int> change_elsewhere(Request request, int folder, const char* path, uint64_t number,
                                    const char* other = nullptr);
std::optional<int> open_elsewhere(int folder, const char* path, int flags, unsigned permissions);
// Does that, or has libc open it.
int open_in_process(int folder, const char* path, int flags, unsigned permissions);

// To a step, a descriptor that they opened is like the console: its output seems to arrive.
void note_opened_in_process(int descriptor);
void note_closed_in_process(int descriptor);
bool is_constructors_descriptor(int descriptor);

}  // namespace tickrec::ingame
