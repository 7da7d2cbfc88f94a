#include "base/readings.hpp"

namespace tickrec {

void append_reading(Bytes& packed, const Reading& reading) {
  ByteWriter out(packed);
  out.fixed(reading.kind);
  out.sized(reading.path);
  out.varint(reading.number);
  out.varint(reading.version);
  out.varint(reading.error);
  out.sized(reading.answer);
}

std::vector<Reading> unpack_readings(BytesView packed) {
  std::vector<Reading> readings;
  for (ByteReader in(packed); !in.done();) {
    readings.push_back({.kind = in.fixed<ReadingKind>(),
                        .path = in.sized(),
                        .number = in.varint(),
                        .version = in.varint(),
                        .error = static_cast<int32_t>(in.varint()),
                        .answer = in.sized()});
  }
  return readings;
}

// The time at which the room opened is the same in every step, and so compresses to nothing.
void append_clock(Bytes& packed, ClockTimes times) {
  append_reading(packed, {.kind = ReadingKind::kClock,
                          .number = static_cast<uint64_t>(times.age_us),
                          .version = static_cast<uint64_t>(times.unix_us - times.age_us)});
}

ClockTimes times_of(const Reading& clock) {
  return {static_cast<int64_t>(clock.version + clock.number), static_cast<int64_t>(clock.number)};
}

std::optional<int64_t> age_us_in(BytesView packed) {
  for (const Reading& reading : unpack_readings(packed)) {
    if (reading.kind == ReadingKind::kClock) return times_of(reading).age_us;
  }
  return std::nullopt;
}

Bytes clock_after(BytesView packed, int64_t later_us) {
  Bytes later;
  for (Reading reading : unpack_readings(packed)) {
    if (reading.kind != ReadingKind::kClock) continue;
    reading.number += later_us;
    append_reading(later, reading);
  }
  return later;
}

}  // namespace tickrec
