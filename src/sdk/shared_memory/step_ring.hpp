#pragma once

#include <array>
#include <atomic>
#include <span>

#include "base/limits.hpp"
#include "base/step_record.hpp"
#include "sdk/capture/threads.hpp"

namespace tickrec::shared_memory {

// The log on its way from the tick thread to the uplink, in shared memory. There is one writer and
// one reader, and a record stays until the reader confirms it. Only the part in use takes memory.
// All zeroes is empty.
struct StepRing {
  // A game reads a level from its files faster than any uplink can store it.
  static constexpr uint64_t kBytes = 1024 * limits::kMiB;
  // For all but readings. About half an hour of 64 players.
  static constexpr uint64_t kActionBytes = 64 * limits::kMiB;

  // Each counts bytes since the start.
  alignas(64) std::atomic<uint64_t> written;
  std::atomic<uint64_t> written_readings;  // In records whose steps have ended.
  std::atomic<Step> after_dropped;         // The step after the newest whose record was dropped.
  alignas(64) std::atomic<uint64_t> confirmed;
  std::atomic<uint64_t> confirmed_readings;
  std::atomic<uint64_t> freed;
  std::atomic<uint64_t> pauses;  // Times that the reader has chosen to read nothing yet.
  capture::Bell confirming;
  alignas(4096) std::array<char, kBytes> bytes;

  uint64_t waiting_bytes() const { return unconfirmed(written, confirmed); }
  uint64_t waiting_reading_bytes() const {
    return unconfirmed(written_readings, confirmed_readings);
  }

 private:
  // A room that died in a step may have left its counts short.
  static uint64_t unconfirmed(uint64_t all, uint64_t done) { return all - std::min(all, done); }
};

// A record is written in three parts, as each becomes known. A thread of its own keeps the space
// ahead mapped, so that writing causes no page fault, whatever the reader does.
class StepWriter {
 public:
  explicit StepWriter(StepRing& ring);

  // Before the step runs. Returns false, and drops the record, if the ring is full.
  bool begin(Step step, BytesView actions, Chain before, Chain after);
  // In its place.
  void drop(Step step) { ring_.after_dropped = step + 1; }
  // For a record that is not settled yet. Returns false if it was dropped already.
  bool drop_begun();
  // As the step runs. Returns false, once, if they do not fit: the record then counts as dropped.
  bool add_readings(BytesView readings);
  void take_back_readings(size_t bytes);  // Of the last that were added.
  // From `distance` before their end. Nothing for a record that was dropped.
  std::optional<Bytes> recall_readings(size_t distance, size_t size) const;
  // These two do nothing for a record that was dropped, or never begun.
  void finish(MessageDigest messages);
  void settle(std::optional<StateHash> hash);

  // Whether so much has been written, since this last said so, that the reader should be woken.
  bool take_news();
  // Between steps: waits while the reader is far behind, and confirms records or pauses on purpose.
  // One that does neither for `patience` is not waited for until it does again.
  void wait_for_reader(capture::Duration patience);

 private:
  StepRing& ring_;
  std::optional<uint64_t> open_at_;
  uint64_t told_at_ = 0;
  std::optional<uint64_t> reader_stuck_at_;
  capture::Errand preparing_;
};

class StepReader {
 public:
  // Starts at the oldest record that is not confirmed.
  explicit StepReader(StepRing& ring);

  // The next record, whatever state it is in.
  struct Peeked {
    StepRecord record;
    bool settled = false;  // Otherwise its hash, and perhaps its messages, are yet to come.
    bool is_dropped = false;
  };
  std::optional<Peeked> peek() const;
  void advance();
  // These copy nothing: whether there is a next record, whether its step has ended too, and
  // whether it is final.
  bool has_next() const { return next_at_ < ring_.written; }
  bool has_finished_next() const;
  bool has_settled_next() const;
  // The newest step that was dropped, once every record before it has been advanced over.
  std::optional<Step> passed_drop() const;

  // Frees the records up to `step`, of those that were advanced over.
  void confirm(Step step);
  void note_pause();

  // ---- For a second reader, which confirms nothing ----

  uint64_t place() const { return next_at_; }
  void go_to(uint64_t place) { next_at_ = place; }
  // Whether the next record's space may have been freed. Ask after reading it.
  bool is_overtaken() const;
  // To the oldest record that is not confirmed.
  void rewind() { next_at_ = ring_.confirmed; }

 private:
  StepRing& ring_;
  uint64_t next_at_;
};

}  // namespace tickrec::shared_memory
