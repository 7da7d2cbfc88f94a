#pragma once

#include <cstdint>

namespace tickrec::capture {

// The bytes that recording has hashed, compared or copied on this thread. Unlike a time, it is the
// same on a machine that stalls, so the Tick gate prices each step by it.
inline thread_local uint64_t bytes_processed = 0;

}  // namespace tickrec::capture
