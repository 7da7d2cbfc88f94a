#pragma once

#include <cstddef>

namespace tickrec::ingame {

using Comparator = int (*)(const void* one, const void* other, void* context);

// The linker sends a game's qsort_r() here.
extern "C" void __wrap_qsort_r(void* items, size_t count, size_t size, Comparator compare,
                               void* context);

}  // namespace tickrec::ingame
