#include "base/readings.hpp"

#include "base/error.hpp"
#include "base/reading_stream.hpp"

namespace tickrec {
namespace {

Reading read_reading(ByteReader& in) {
  return {.kind = in.fixed<ReadingKind>(),
          .path = in.sized(),
          .number = in.varint(),
          .version = in.varint(),
          .error = static_cast<int32_t>(in.varint()),
          .answer = in.sized()};
}

// Nothing if the first is not whole.
std::optional<Reading> take_reading(BytesView& packed) try {
  if (packed.empty()) return std::nullopt;
  ByteReader in(packed);
  const Reading reading = read_reading(in);
  packed = in.rest();
  return reading;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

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
  for (ByteReader in(packed); !in.done();) readings.push_back(read_reading(in));
  return readings;
}

void ReadingStream::add(BytesView block) {
  constexpr size_t kBytesPerTry = 64 << 10;
  while (!begun_.empty() && !block.empty()) {
    const BytesView more = block.substr(0, kBytesPerTry);
    BytesView rest = begun_.append(more);
    const std::optional<Reading> reading = take_reading(rest);
    block.remove_prefix(more.size() - (reading ? rest.size() : 0));
    if (!reading) continue;
    take_(*reading);
    begun_.clear();
  }
  while (const std::optional<Reading> reading = take_reading(block)) take_(*reading);
  begun_.append(block);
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
