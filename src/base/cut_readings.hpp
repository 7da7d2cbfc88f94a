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

// For a step whose readings cannot be kept.
inline Bytes cut_to_clock(BytesView readings) {
  Bytes cut = clock_after(readings, 0);
  note_cut_short(cut);
  return cut;
}

inline bool says_cut_short(const Reading& reading) {
  return reading.kind == ReadingKind::kFact && reading.path == kCutShortSubject;
}

inline bool is_cut_short(BytesView readings) {
  return std::ranges::any_of(unpack_readings(readings), says_cut_short);
}

// Orders the records of one running step. Bytes alone would not: what a step has read ahead and not
// used is taken back.
inline std::pair<size_t, size_t> progress_of(BytesView readings) {
  std::vector<Reading> asked = unpack_readings(readings);
  std::erase_if(asked, says_cut_short);
  size_t bytes = 0;
  for (const Reading& reading : asked) bytes += reading.answer.size();
  return {asked.size(), bytes};
}

}  // namespace tickrec
