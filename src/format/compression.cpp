#include "format/compression.hpp"

#include <zstd.h>

#include <memory>

#include "base/error.hpp"

namespace tickrec::format {

Bytes compress(BytesView raw, int level) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  Bytes frame(ZSTD_compressBound(raw.size()), '\0');
  const size_t size =
      ZSTD_compressCCtx(context.get(), frame.data(), frame.size(), raw.data(), raw.size(), level);
  TICKREC_ASSERT(ZSTD_isError(size) == 0);
  frame.resize(size);
  frame.shrink_to_fit();
  return frame;
}

// The slices are a power of two apart where `raw` is a whole chunk, so they show its repeats too.
std::optional<Bytes> sample_of(BytesView raw) {
  constexpr size_t kSlices = 8;
  constexpr size_t kSliceBytes = 512;
  constexpr size_t kLineBytes = 64;
  const size_t stride = raw.size() / kSlices / kLineBytes * kLineBytes;
  if (stride < 4 * kSliceBytes) return std::nullopt;
  Bytes sample;
  sample.reserve(kSlices * kSliceBytes);
  for (size_t slice = 1; slice <= kSlices; ++slice)
    sample += raw.substr(slice * stride - kSliceBytes, kSliceBytes);
  return sample;
}

Bytes decompress(BytesView frame, size_t limit) {
  // An unknown size and an error are both reported as huge sizes.
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > limit) fail(Cause::kDamaged, "compressed data is damaged or too large");
  Bytes raw(size, '\0');
  decompress_into(frame, raw);
  return raw;
}

void decompress_into(BytesView frame, std::span<char> out) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  if (ZSTD_decompressDCtx(context.get(), out.data(), out.size(), frame.data(), frame.size()) !=
      out.size()) {
    fail(Cause::kDamaged, "compressed data is damaged");
  }
}

}  // namespace tickrec::format
