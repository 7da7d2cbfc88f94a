#pragma once

#include <chrono>
#include <string>

// A mark's time comes from its maker's calendar, which may be wrong. A recorder that disagrees when
// it takes the mark stores its own time as a fact with this key, `by` its machine.
namespace tickrec::protocol {

inline const std::string kCalendarNoteKey = "received_at";

// Calendars that are closer than this agree. It is more than a press takes, or than clocks drift.
constexpr int64_t kCalendarToleranceMs = std::chrono::milliseconds(std::chrono::minutes(2)).count();

}  // namespace tickrec::protocol
