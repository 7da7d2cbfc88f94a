#pragma once

namespace tickrec::game {

// A loaded library's pages are its file's, so they change or vanish if that is written over. This
// moves them to a sealed copy, with the same addresses, bytes and access. The dynamic loader and
// debuggers still know the library by its path. No other thread may be using it. Throws kSystem.
void detach_from_file(void* library_handle);

}  // namespace tickrec::game
