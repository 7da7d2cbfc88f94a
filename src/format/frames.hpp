#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "base/step.hpp"

// What clients sent and saw. It holds no times and no contents: the log has the inputs, and a
// re-run makes the messages again. See docs/formats/frames.md.
namespace tickrec::format {

constexpr uint64_t kMaxBatchSteps = 300;  // From the first step that a batch shows to the last.

// Tells two inputs or messages apart, 65,535 times in 65,536.
enum class Digest : uint16_t {};
Digest digest_of(BytesView data);

struct SentInput {
  uint32_t sequence = 0;
  Digest digest{};

  bool operator==(const SentInput&) const = default;
};

struct ReceivedMessage {
  Step step;  // In which the game sent it.
  Digest digest{};

  bool operator==(const ReceivedMessage&) const = default;
};

// One picture on a client's screen, and the traffic since the one before.
struct Frame {
  // Counts up by one, so a missing or repeated frame shows. Each start of a client draws a new
  // base.
  uint64_t number = 0;
  Step shown;
  std::vector<SentInput> sent;
  std::vector<ReceivedMessage> received;

  bool operator==(const Frame&) const = default;
};

// About a second of one client's frames, as one upload.
struct FrameBatch {
  uint32_t client = 0;
  Bytes frames;  // From encode_frames.

  bool operator==(const FrameBatch&) const = default;
};

// The frames must be consecutive, and there must be one.
Bytes encode_frames(std::span<const Frame> frames);
// The lowest and highest steps shown.
StepRange steps_shown(std::span<const Frame> frames);
// The one object of a FRAMES piece.
Bytes encode_batches(std::span<const FrameBatch> batches);

// The root object of a SCREENSHOT piece. The image itself is the second object, byte for byte.
struct ScreenshotLabel {
  uint32_t client = 0;
  uint64_t number = 0;  // The upload's, so that two equal images are still two pieces.
  Step step;
  bool for_mark = false;

  bool operator==(const ScreenshotLabel&) const = default;
};
Bytes encode_label(const ScreenshotLabel& label);

// Each throws kDamaged.
std::vector<Frame> decode_frames(BytesView bytes);
std::vector<FrameBatch> decode_batches(BytesView object);
ScreenshotLabel decode_label(BytesView object);

}  // namespace tickrec::format
