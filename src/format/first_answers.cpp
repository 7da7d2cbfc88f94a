#include "format/first_answers.hpp"

#include <fcntl.h>

#include "base/limits.hpp"
#include "format/compression.hpp"
#include "game/runtime/exchange.hpp"

namespace tickrec::format {
namespace {

constexpr size_t kPartBytes = 4 * limits::kMiB;

bool can_be_given_again(const Reading& reading) {
  using enum ReadingKind;
  const ReadingKind kind = reading.kind;
  const bool only_looks =
      kind == kStatus || kind == kAccess || kind == kBytes || kind == kFolder ||
      (kind == kOpen && (reading.number & O_CREAT) == 0) ||
      (kind == kFact && reading.number < static_cast<uint64_t>(ingame::Fact::kState));
  return kind == kDevice || (only_looks && reading.version == 0);
}

}  // namespace

bool may_ask_again(BytesView readings) {
  return std::ranges::any_of(unpack_readings(readings), [](const Reading& reading) {
    return reading.kind == ReadingKind::kFact && reading.path == ingame::kFirstAnswersSubject;
  });
}

Bytes FirstAnswerFilter::take_new(BytesView readings, size_t most_bytes) {
  std::vector<Reading> all = unpack_readings(readings);
  std::ranges::stable_partition(all,
                                [](const Reading& one) { return one.kind != ReadingKind::kBytes; });
  Bytes taken;
  decltype(given_) now_given;
  for (const Reading& reading : all) {
    if (!can_be_given_again(reading)) continue;
    // A file's runs must not overlap, so they all come from one step. So do a device's.
    const bool is_run =
        (reading.kind == ReadingKind::kBytes || reading.kind == ReadingKind::kDevice) &&
        reading.path != ingame::kStaticsSubject;
    std::tuple question{reading.kind, std::string(reading.path), is_run ? 0 : reading.number};
    if (given_.contains(question)) continue;
    const size_t before = taken.size();
    append_reading(taken, reading);
    if (taken.size() <= most_bytes) {
      now_given.insert(std::move(question));
    } else {
      taken.resize(before);
    }
  }
  given_.merge(now_given);
  return taken;
}

Packed pack_first_answers(BytesView readings, StepRange steps) {
  TICKREC_ASSERT(!readings.empty());
  std::vector<Object> parts;
  for (size_t at = 0; at < readings.size(); at += kPartBytes)
    parts.emplace_back(compress(readings.substr(at, kPartBytes)));
  return pack(Piece::BUILD, {steps.first, std::max(steps.last, steps.first + 1)}, std::move(parts));
}

Bytes unpack_first_answers(const Piece& piece,
                           const std::function<Bytes(const ObjectId&)>& content_of) {
  Bytes readings;
  for (const Bytes& id : piece.objects()) {
    readings += decompress(content_of(ObjectId(id)), kPartBytes);
    if (readings.size() > limits::kSetUpReadingBytes)
      fail(Cause::kDamaged, "an engine claims more first answers than any can have");
  }
  return readings;
}

}  // namespace tickrec::format
