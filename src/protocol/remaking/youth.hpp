#pragma once

#include <chrono>

namespace tickrec::protocol {

// No first base waits for longer than this, whether for a press or for a worker's idle time.
constexpr std::chrono::seconds kYouth{20};

}  // namespace tickrec::protocol
