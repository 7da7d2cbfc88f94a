// The part of frames.hpp that is stored. A client needs none of it, and so no zstd.
#include "base/error.hpp"
#include "base/limits.hpp"
#include "format/compression.hpp"
#include "format/frames.hpp"

namespace tickrec::format {
namespace {

constexpr uint8_t kVersion = 1;

void check_version(ByteReader& in) {
  const auto version = in.fixed<uint8_t>();
  if (version != kVersion)
    fail(Cause::kDamaged, "a client's recording has version {}; this tickrec reads version {}",
         version, kVersion);
}

}  // namespace

Bytes encode_batches(std::span<const FrameBatch> batches) {
  Bytes raw;
  ByteWriter out(raw);
  for (const FrameBatch& batch : batches) {
    out.varint(batch.client);
    out.sized(batch.frames);
  }
  return static_cast<char>(kVersion) + compress(raw);
}

std::vector<FrameBatch> decode_batches(BytesView object) {
  ByteReader header(object);
  check_version(header);
  const Bytes raw = decompress(header.rest(), limits::kObjectBytes);
  std::vector<FrameBatch> batches;
  for (ByteReader in(raw); !in.done();)
    batches.push_back({static_cast<uint32_t>(in.varint()), Bytes(in.sized())});
  return batches;
}

Bytes encode_label(const ScreenshotLabel& label) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.fixed(kVersion);
  out.varint(label.client);
  out.varint(label.number);
  out.varint(label.step.number());
  out.varint(label.for_mark ? 1 : 0);
  return bytes;
}

ScreenshotLabel decode_label(BytesView object) {
  ByteReader in(object);
  check_version(in);
  return {static_cast<uint32_t>(in.varint()), in.varint(), Step(in.varint()), in.varint() != 0};
}

}  // namespace tickrec::format
