#pragma once

#include <algorithm>

#include "base/readings.hpp"

// The record of a step that failed has all that the step read, or else says that it may not. Only
// if it has all does a re-run that asks for more show that it has passed the room's failure.
namespace tickrec {

// No game asks for this fact, so an earlier version passes over it.
inline constexpr BytesView kCutShortSubject = "tickrec: cut short";

inline void note_cut_short(Bytes& readings) {
  append_reading(readings, {.kind = ReadingKind::kFact, .path = kCutShortSubject});
}

inline bool says_cut_short(const Reading& reading) {
  return reading.kind == ReadingKind::kFact && reading.path == kCutShortSubject;
}

inline bool is_cut_short(BytesView readings) {
  return std::ranges::any_of(unpack_readings(readings), says_cut_short);
}

}  // namespace tickrec
