#pragma once

#include <optional>
#include <span>

#include "base/bytes.hpp"

// One zstd frame. Equal input gives equal output, which is what lets rooms share objects.
namespace tickrec::format {

Bytes compress(BytesView raw, int level = 1);
// A few KiB from all over `raw`, by which to tell whether it is worth compressing. Nothing if it is
// too short for that to save time.
std::optional<Bytes> sample_of(BytesView raw);
// Throws kDamaged if the frame is bad or holds more than `limit` bytes.
Bytes decompress(BytesView frame, size_t limit);
// Throws kDamaged unless the frame fills `out` exactly.
void decompress_into(BytesView frame, std::span<char> out);

}  // namespace tickrec::format
