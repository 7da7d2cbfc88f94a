#include "format/frames.hpp"

#include <xxhash.h>

#include <algorithm>

#include "base/error.hpp"

namespace tickrec::format {
namespace {

// Numbers are stored as signed differences from a near one, so nearly all take one byte.
void put_difference(ByteWriter& out, uint64_t value, uint64_t from) {
  const uint64_t difference = value - from;
  out.varint(difference << 1 ^ (0 - (difference >> 63)));
}

uint64_t get_difference(ByteReader& in, uint64_t from) {
  const uint64_t coded = in.varint();
  return from + (coded >> 1 ^ (0 - (coded & 1)));
}

}  // namespace

Digest digest_of(BytesView data) { return Digest(XXH3_64bits(data.data(), data.size())); }

// The digests go apart from the rest, which then repeats and compresses to almost nothing.
Bytes encode_frames(std::span<const Frame> frames) {
  TICKREC_ASSERT(!frames.empty());
  TICKREC_ASSERT(frames.back().number - frames.front().number == frames.size() - 1);
  Bytes numbers;
  Bytes digests;
  ByteWriter out(numbers);
  out.varint(frames.front().number);
  Step shown;
  uint32_t sequence = 0;
  for (const Frame& frame : frames) {
    put_difference(out, frame.shown.number(), shown.number());
    shown = frame.shown;
    out.varint(frame.sent.size());
    for (const SentInput& input : frame.sent) {
      put_difference(out, input.sequence, sequence);
      sequence = input.sequence;
      ByteWriter(digests).fixed(input.digest);
    }
    out.varint(frame.received.size());
    for (const ReceivedMessage& message : frame.received) {
      put_difference(out, message.step.number(), shown.number());
      ByteWriter(digests).fixed(message.digest);
    }
  }
  Bytes bytes;
  ByteWriter(bytes).sized(numbers);
  return bytes + digests;
}

std::vector<Frame> decode_frames(BytesView bytes) {
  ByteReader digests(bytes);
  ByteReader in(digests.sized());
  std::vector<Frame> frames;
  Step shown;
  uint32_t sequence = 0;
  for (uint64_t number = in.varint(); !in.done(); ++number) {
    Frame& frame = frames.emplace_back(Frame{.number = number});
    frame.shown = shown = Step(get_difference(in, shown.number()));
    for (uint64_t left = in.varint(); left > 0; --left) {
      sequence = static_cast<uint32_t>(get_difference(in, sequence));
      frame.sent.push_back({sequence, digests.fixed<Digest>()});
    }
    for (uint64_t left = in.varint(); left > 0; --left)
      frame.received.push_back({Step(get_difference(in, shown.number())), digests.fixed<Digest>()});
  }
  if (frames.empty() || !digests.done()) fail(Cause::kDamaged, "a batch of frames is malformed");
  return frames;
}

StepRange steps_shown(std::span<const Frame> frames) {
  const auto [first, last] = std::ranges::minmax_element(frames, {}, &Frame::shown);
  return {first->shown, last->shown};
}

}  // namespace tickrec::format
