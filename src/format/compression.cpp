#include "format/compression.hpp"

#include <zstd.h>

#include <memory>

#include "base/error.hpp"

namespace tickrec::format {
namespace {

// A table of 4,096 matches stays in the processor's first cache. Level 1's is four times as large,
// and a third slower for 2% fewer bytes (journal/large-shortcuts.md).
constexpr int kQuickHashLog = 12;

// With a `hash_log` of 0, the level decides.
Bytes compress_with(BytesView raw, int level, int hash_log) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_hashLog, hash_log);
  Bytes frame(ZSTD_compressBound(raw.size()), '\0');
  const size_t size =
      ZSTD_compress2(context.get(), frame.data(), frame.size(), raw.data(), raw.size());
  TICKREC_ASSERT(ZSTD_isError(size) == 0);
  frame.resize(size);
  frame.shrink_to_fit();
  return frame;
}

}  // namespace

Bytes compress(BytesView raw, int level) { return compress_with(raw, level, 0); }
Bytes compress_quickly(BytesView raw) { return compress_with(raw, 1, kQuickHashLog); }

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
