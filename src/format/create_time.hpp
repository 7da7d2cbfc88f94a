// A room notes among its set-up's readings how much processor time its world took to make. This is
// all inline, since the SDK links no protobuf, and so nothing else of this folder.
#pragma once

#include <algorithm>
#include <chrono>

#include "base/readings.hpp"
#include "game/runtime/exchange.hpp"

namespace tickrec::format {

constexpr BytesView kCreateTimeSubject = "its time to create";

inline void append_create_time(Bytes& readings, std::chrono::microseconds time) {
  append_reading(readings, {.kind = ReadingKind::kFact,
                            .path = kCreateTimeSubject,
                            .number = static_cast<uint64_t>(ingame::Fact::kState),
                            .version = static_cast<uint64_t>(time.count())});
}

inline bool is_create_time(const Reading& reading) {
  return reading.kind == ReadingKind::kFact && reading.path == kCreateTimeSubject;
}

// For SessionInfo. Throws kDamaged.
inline uint32_t create_us_in(BytesView readings) {
  for (const Reading& reading : unpack_readings(readings)) {
    if (is_create_time(reading)) return std::clamp<uint64_t>(reading.version, 1, UINT32_MAX);
  }
  return 0;
}

}  // namespace tickrec::format
