#include "sdk/shared_memory/step_ring.hpp"

#include <sys/mman.h>

#include <utility>

#include "sdk/capture/bytes_processed.hpp"
#include "sdk/capture/mapping.hpp"

namespace tickrec::shared_memory {
namespace {

// Confirmed space goes back to the kernel this much at a time.
constexpr uint64_t kSegmentBytes = 256 * limits::kKiB;
constexpr uint64_t kPreparedBytes = limits::kStepBytes + 2 * kSegmentBytes;
// An uplink stores this much in a few milliseconds, and an ordinary room takes a minute to write
// it.
constexpr uint64_t kNewsBytes = 2 * limits::kMiB;
// Several times what a reader leaves unconfirmed until it has a whole run.
constexpr uint64_t kFarBehindBytes = 8 * limits::kMiB;

enum class Progress : uint32_t { kBegun, kFinished, kHashed, kUnhashed };

// The step's actions follow it, and then its readings. They may wrap around the end of the ring.
struct alignas(64) Entry {
  Step step;
  Chain chain_before;
  Chain chain;
  MessageDigest messages;
  StateHash hash;
  uint32_t action_bytes;
  std::atomic<Progress> progress;
  std::atomic<uint32_t> reading_bytes;
  std::atomic<bool> is_dropped;
  uint64_t readings_before;  // StepRing::written_readings, as it began.
};

uint64_t entry_bytes(uint64_t data_bytes) {
  return (data_bytes + 2 * sizeof(Entry) - 1) / sizeof(Entry) * sizeof(Entry);
}

Entry& entry_at(StepRing& ring, uint64_t position) {
  return *reinterpret_cast<Entry*>(&ring.bytes[position % StepRing::kBytes]);
}

uint64_t bytes_of(const Entry& entry) {
  return entry_bytes(uint64_t{entry.action_bytes} + entry.reading_bytes);
}

// What follows the entry at `position`, from `offset` on.
std::array<std::span<char>, 2> data_at(StepRing& ring, uint64_t position, size_t offset,
                                       size_t size) {
  const std::span<char> rest =
      std::span(ring.bytes).subspan((position + sizeof(Entry) + offset) % StepRing::kBytes);
  const size_t before_wrap = std::min(size, rest.size());
  return {rest.first(before_wrap), std::span(ring.bytes).first(size - before_wrap)};
}

// Has the kernel find, clear and map the pages that come next. In a memory file a read does that.
void prepare_space(const StepRing& ring) {
  const uint64_t end = ring.written + kPreparedBytes;
  // If this thread falls behind, it must not bring back space that has been used and freed.
  for (uint64_t at = 0; (at = std::max<uint64_t>(at, ring.written)) < end;
       at += capture::kPageBytes) {
    capture::touch(&ring.bytes[at % StepRing::kBytes]);
  }
}

}  // namespace

StepWriter::StepWriter(StepRing& ring)
    : ring_(ring), preparing_("tickrec-ring", [&ring] { prepare_space(ring); }) {
  prepare_space(ring_);
}

bool StepWriter::begin(Step step, BytesView actions, Chain before, Chain after) {
  capture::bytes_processed += 2 * actions.size();  // Hashed into `chain`, and copied here.
  const uint64_t at = ring_.written;
  const uint64_t end = at + entry_bytes(actions.size());
  // In this order, a confirmation in between can only make it seem less full.
  const uint64_t readings = ring_.waiting_reading_bytes();
  if (end > ring_.confirmed + readings + StepRing::kActionBytes ||
      end > ring_.freed + StepRing::kBytes) {
    drop(step);
    return false;
  }

  new (&entry_at(ring_, at)) Entry{.step = step,
                                   .chain_before = before,
                                   .chain = after,
                                   .action_bytes = static_cast<uint32_t>(actions.size()),
                                   .readings_before = ring_.written_readings};
  for (const std::span<char> part : data_at(ring_, at, 0, actions.size())) {
    actions.remove_prefix(actions.copy(part.data(), part.size()));
  }
  ring_.written = end;
  open_at_ = at;
  if (end / kSegmentBytes != at / kSegmentBytes) preparing_.ask();
  return true;
}

bool StepWriter::drop_begun() {
  if (!open_at_ || entry_at(ring_, *open_at_).is_dropped.exchange(true)) return false;
  drop(entry_at(ring_, *open_at_).step);
  return true;
}

bool StepWriter::add_readings(BytesView readings) {
  if (!open_at_) return true;
  Entry& entry = entry_at(ring_, *open_at_);
  if (entry.is_dropped) return true;
  capture::bytes_processed += readings.size();
  const uint64_t offset = entry.action_bytes + entry.reading_bytes;
  const uint64_t total = entry.reading_bytes + readings.size();
  const uint64_t end = *open_at_ + entry_bytes(entry.action_bytes + total);
  if (total > limits::kStepReadingBytes || end > ring_.freed + StepRing::kBytes) {
    drop_begun();
    return false;
  }
  for (const std::span<char> part : data_at(ring_, *open_at_, offset, readings.size())) {
    readings.remove_prefix(readings.copy(part.data(), part.size()));
  }
  entry.reading_bytes = static_cast<uint32_t>(total);
  if (end / kSegmentBytes != ring_.written.exchange(end) / kSegmentBytes) preparing_.ask();
  return true;
}

void StepWriter::take_back_readings(size_t bytes) {
  if (!open_at_) return;
  Entry& entry = entry_at(ring_, *open_at_);
  if (entry.is_dropped) return;
  TICKREC_ASSERT(bytes <= entry.reading_bytes);
  entry.reading_bytes -= static_cast<uint32_t>(bytes);
  ring_.written = *open_at_ + bytes_of(entry);
}

std::optional<Bytes> StepWriter::recall_readings(size_t distance, size_t size) const {
  if (!open_at_) return std::nullopt;
  const Entry& entry = entry_at(ring_, *open_at_);
  if (entry.is_dropped) return std::nullopt;
  TICKREC_ASSERT(size <= distance && distance <= entry.reading_bytes);
  const size_t offset = entry.action_bytes + entry.reading_bytes - distance;
  Bytes bytes;
  for (const std::span<char> part : data_at(ring_, *open_at_, offset, size))
    bytes.append(part.data(), part.size());
  return bytes;
}

void StepWriter::finish(MessageDigest messages) {
  if (!open_at_) return;
  Entry& entry = entry_at(ring_, *open_at_);
  // Until now, the mark of a hang could use them.
  if (entry.is_dropped) {
    entry.reading_bytes = 0;
    ring_.written = *open_at_ + bytes_of(entry);
  }
  ring_.written_readings = entry.readings_before + entry.reading_bytes;
  entry.messages = messages;
  entry.progress = Progress::kFinished;
}

void StepWriter::settle(std::optional<StateHash> hash) {
  if (!open_at_) return;
  Entry& entry = entry_at(ring_, *std::exchange(open_at_, std::nullopt));
  entry.hash = hash.value_or(StateHash{});
  entry.progress = hash ? Progress::kHashed : Progress::kUnhashed;
}

bool StepWriter::take_news() {
  if (ring_.written < told_at_ + kNewsBytes) return false;
  told_at_ = ring_.written;
  return true;
}

void StepWriter::wait_for_reader(capture::Duration patience) {
  const auto signs_of_life = [&] { return ring_.confirmed + ring_.pauses; };
  for (;;) {
    const uint64_t signs = signs_of_life();
    if (ring_.waiting_bytes() < kFarBehindBytes || reader_stuck_at_ == signs) return;
    if (!ring_.confirming.wait_until([&] { return signs_of_life() != signs; }, patience))
      reader_stuck_at_ = signs;
  }
}

StepReader::StepReader(StepRing& ring) : ring_(ring), next_at_(ring.confirmed) {}

std::optional<StepReader::Peeked> StepReader::peek() const {
  // A room that died as it added readings has left `written` short of its last record's end.
  if (!has_next()) return std::nullopt;
  const Entry& entry = entry_at(ring_, next_at_);
  const Progress progress = entry.progress;
  limits::check_bytes("a record in the room's shared memory", entry.action_bytes,
                      limits::kStepBytes);

  StepRecord record{.step = entry.step, .chain_before = entry.chain_before, .chain = entry.chain};
  for (const std::span<char> part : data_at(ring_, next_at_, 0, entry.action_bytes)) {
    record.actions.append(part.data(), part.size());
  }
  const uint32_t reading_bytes = entry.reading_bytes;
  limits::check_bytes("a record's readings", reading_bytes, limits::kStepReadingBytes);
  for (const std::span<char> part : data_at(ring_, next_at_, entry.action_bytes, reading_bytes)) {
    record.readings.append(part.data(), part.size());
  }
  if (progress != Progress::kBegun) record.messages = entry.messages;
  if (progress == Progress::kHashed) record.hash = entry.hash;
  return Peeked{std::move(record), progress >= Progress::kHashed, entry.is_dropped};
}

void StepReader::advance() { next_at_ += bytes_of(entry_at(ring_, next_at_)); }

bool StepReader::has_finished_next() const {
  return has_next() && entry_at(ring_, next_at_).progress != Progress::kBegun;
}

bool StepReader::has_settled_next() const {
  return has_next() && entry_at(ring_, next_at_).progress >= Progress::kHashed;
}

std::optional<Step> StepReader::passed_drop() const {
  const Step after = ring_.after_dropped;  // First: every record before it is in the ring by now.
  if (after == Step() || (has_next() && entry_at(ring_, next_at_).step < after))
    return std::nullopt;
  return after - 1;
}

bool StepReader::is_overtaken() const {
  return next_at_ < ring_.confirmed / kSegmentBytes * kSegmentBytes;
}

void StepReader::note_pause() {
  ++ring_.pauses;
  ring_.confirming.ring();
}

void StepReader::confirm(Step step) {
  uint64_t to = ring_.confirmed;
  uint64_t readings = ring_.confirmed_readings;
  while (to != next_at_ && entry_at(ring_, to).step <= step) {
    const Entry& entry = entry_at(ring_, to);
    readings = entry.readings_before + entry.reading_bytes;
    to += bytes_of(entry);
  }
  // In this order, a crash in between can neither lose a record nor wipe a new one.
  if (ring_.confirmed.exchange(to) != to) ring_.confirming.ring();
  ring_.confirmed_readings = readings;
  for (uint64_t at = ring_.freed; at + kSegmentBytes <= to; at += kSegmentBytes) {
    madvise(&ring_.bytes[at % StepRing::kBytes], kSegmentBytes, MADV_REMOVE);
    ring_.freed = at + kSegmentBytes;
  }
}

}  // namespace tickrec::shared_memory
