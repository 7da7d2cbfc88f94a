#pragma once

#include <chrono>

namespace tickrec::protocol {

// Where most rooms end sooner than this, a first base waits so long to see whether its own does.
constexpr std::chrono::seconds kShortLife{10};
// What no worker has had idle time to make by then is sent.
constexpr std::chrono::seconds kYouth{20};

}  // namespace tickrec::protocol
