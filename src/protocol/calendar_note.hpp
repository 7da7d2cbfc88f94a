#pragma once

#include <chrono>
#include <string>

#include "protocol/access.hpp"

// A mark's time comes from its maker's calendar, which may be wrong. A recorder that disagrees when
// it takes the mark stores its own time as a fact with this key, `by` its machine.
namespace tickrec::protocol {

inline const std::string kCalendarNoteKey = "received_at";
// The counter of a note that was worked out later, when the recorder's calendar was put forward.
// That may have mended the calendar or spoilt it, so such a note can only make a mark younger.
constexpr uint64_t kDatedAgain = 1;

}  // namespace tickrec::protocol
