#pragma once

#include <span>

#include "base/bytes.hpp"

// The XOR of two versions of a chunk, as its 64-byte lines that are not zero. Its size, and the
// time to apply it, follow what has changed. See docs/formats/checkpoint.md.
namespace tickrec::format {

// `difference` has at most 256 KiB. Only those of its 4 KiB pages that have a bit in `pages` are
// read, and the rest count as zeroes.
Bytes encode_lines(std::span<const char> difference, uint64_t pages = ~uint64_t{0});

// The same, but never compressed.
Bytes encode_plain_lines(std::span<const char> difference, uint64_t pages = ~uint64_t{0});

// Whether `content` is meant as such lines, and not as a zstd frame.
bool are_lines(BytesView content);

// XORs them into `chunk`. Throws kDamaged, perhaps after changing some of it.
void apply_lines(BytesView content, std::span<char> chunk);

}  // namespace tickrec::format
