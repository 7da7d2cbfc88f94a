#include "format/frames.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"

namespace tickrec::format {
namespace {

// A second of steady play: one input out and one message in on each frame.
std::vector<Frame> steady_second(uint32_t client) {
  std::vector<Frame> frames;
  for (uint32_t i = 0; i < 30; ++i) {
    const Step step(27000 + i);
    frames.push_back({.number = (uint64_t{client} << 50) + i,
                      .shown = step,
                      .sent = {{900 + i, digest_of(fmt::format("in {} {}", client, i))}},
                      .received = {{step, digest_of(fmt::format("out {} {}", client, i))}}});
  }
  return frames;
}

TEST(Frames, NumbersMayJumpEitherWay) {
  const std::vector<Frame> frames{
      {.number = 8, .shown = Step(500), .sent = {{UINT32_MAX, Digest(1)}, {0, Digest(2)}}},
      {.number = 9, .shown = Step(3), .received = {{Step(UINT64_MAX), Digest(3)}, {Step(0)}}},
      {.number = 10, .shown = Step(3)}};
  EXPECT_EQ(decode_frames(encode_frames(frames)), frames);
  EXPECT_EQ(steps_shown(frames), (StepRange{Step(3), Step(500)}));
}

TEST(Frames, ABatchCutAtAnyByteIsRefused) {
  const Bytes whole = encode_frames(steady_second(1));
  for (size_t size = 0; size < whole.size(); ++size)
    EXPECT_THROW(decode_frames(whole.substr(0, size)), Error) << size;
}

TEST(Frames, AFullRoomCostsUnderFiveBytesAFrame) {
  std::vector<FrameBatch> batches;
  for (uint32_t client = 1; client <= 64; ++client)
    batches.push_back({client, encode_frames(steady_second(client))});
  const Bytes object = encode_batches(batches);
  EXPECT_EQ(decode_batches(object), batches);
  EXPECT_LT(object.size(), 64 * 30 * 5);
}

TEST(Frames, ALabelOfAnotherVersionIsRefused) {
  const ScreenshotLabel label{.client = 3, .number = 1ULL << 55, .step = Step(9), .for_mark = true};
  Bytes object = encode_label(label);
  EXPECT_EQ(decode_label(object), label);
  ++object[0];
  EXPECT_THROW(decode_label(object), Error);
}

}  // namespace
}  // namespace tickrec::format
