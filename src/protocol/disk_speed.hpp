#pragma once

#include <chrono>

namespace tickrec::protocol {

// A sync that takes this long is, by itself, all the time that a press should take.
constexpr std::chrono::milliseconds kSlowSync(100);

}  // namespace tickrec::protocol
