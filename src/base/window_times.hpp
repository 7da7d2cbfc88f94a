#pragma once

#include <cstdint>

// How much of a live session every part must keep, so that a press finds its window whole.
namespace tickrec {

// A mark's window, before the step that the tester saw, unless the press asks for another.
constexpr uint32_t kDefaultWindowSeconds = 30;
// From that step until the press reaches the uplink: a client's lag, and a few resends.
constexpr uint32_t kPressDelaySeconds = 5;
// From then until its checkpoint is compressed and the recorders have its holds.
constexpr uint32_t kHoldDelaySeconds = 5;
constexpr uint32_t kWindowWithMarginSeconds =
    kDefaultWindowSeconds + kPressDelaySeconds + kHoldDelaySeconds;

}  // namespace tickrec
