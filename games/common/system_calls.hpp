#pragma once

#include <cstdint>

namespace games {

// How many system calls this thread has made from this program's own code, which includes the SDK.
// Those that libc makes by itself, as for malloc, are not seen.
uint64_t system_calls();

}  // namespace games
