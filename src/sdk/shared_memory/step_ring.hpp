#pragma once

#include <array>
#include <atomic>
#include <span>

#include "base/limits.hpp"
#include "base/step_record.hpp"
#include "sdk/capture/threads.hpp"

namespace tickrec::shared_memory {

// The log on its way from the tick thread to the uplink, in shared memory. There is one writer and
// one reader, neither ever waits, and a record stays until the reader confirms it. Only the part in
// use takes memory. All zeroes is empty.
struct StepRing {
  static constexpr uint64_t kBytes = 64 * limits::kMiB;  // About half an hour of 64 players.

  // Each counts bytes since the start.
  alignas(64) std::atomic<uint64_t> written;
  alignas(64) std::atomic<uint64_t> confirmed;
  std::atomic<uint64_t> freed;
  alignas(4096) std::array<char, kBytes> bytes;
};

// A record is written in three parts, as each becomes known. A thread of its own keeps the space
// ahead mapped, so that writing causes no page fault, whatever the reader does.
class StepWriter {
 public:
  explicit StepWriter(StepRing& ring);

  // Before the step runs. Returns false, and drops the record, if the ring is full.
  bool begin(Step step, BytesView actions, Chain before, Chain after);
  // As the step runs. Returns false, once, if they do not fit: the record then counts as dropped.
  bool add_readings(BytesView readings);
  void take_back_readings(size_t bytes);  // Of the last that were added.
  // From `distance` before their end. Nothing for a record that was dropped.
  std::optional<Bytes> recall_readings(size_t distance, size_t size) const;
  // These two do nothing for a record that was dropped, or never begun.
  void finish(MessageDigest messages);
  void settle(std::optional<StateHash> hash);

 private:
  StepRing& ring_;
  std::optional<uint64_t> open_at_;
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

  // Frees the records up to `step`, of those that were advanced over.
  void confirm(Step step);

 private:
  StepRing& ring_;
  uint64_t next_at_;
};

}  // namespace tickrec::shared_memory
