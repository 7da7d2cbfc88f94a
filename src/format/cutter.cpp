#include "format/cutter.hpp"

#include <emmintrin.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>

namespace tickrec::format {
namespace {

constexpr size_t kPlacesAtOnce = 64;
constexpr size_t kWindowBytes = 32;
// What is copied past a cut is copied again for the next part.
constexpr size_t kBytesPerLook = 32 << 10;

// A bit for each of the 64 places from `end` on, which is set for one place in 256.
uint64_t likely_cuts(const char* end) {
  uint64_t bits = 0;
#pragma GCC unroll 4
  for (size_t at = 0; at < kPlacesAtOnce; at += sizeof(__m128i)) {
    const auto back = [&](size_t distance) {
      return _mm_loadu_si128(reinterpret_cast<const __m128i*>(end + at - distance));
    };
    const __m128i mixed = _mm_add_epi8(_mm_xor_si128(back(3), back(2)), back(1));
    bits |= static_cast<uint64_t>(_mm_movemask_epi8(_mm_cmpeq_epi8(mixed, _mm_set1_epi8(0x6b))))
            << at;
  }
  return bits;
}

// The first place to cut from `from` to the end of `bytes`, or 0. It reads 63 bytes past that end.
size_t find_cut(BytesView bytes, size_t from, uint64_t mask) {
  for (size_t at = from; at <= bytes.size(); at += kPlacesAtOnce) {
    for (uint64_t bits = likely_cuts(bytes.data() + at); bits != 0; bits &= bits - 1) {
      const size_t end = at + std::countr_zero(bits);
      if (end <= bytes.size() &&
          (XXH3_64bits(bytes.data() + end - kWindowBytes, kWindowBytes) & mask) == 0)
        return end;
    }
  }
  return 0;
}

}  // namespace

// The first quarter of each part is not looked at. After it, cuts come an eighth of a part apart.
void Cutter::add(BytesView bytes) {
  const size_t least_bytes = most_bytes_ / 4;
  while (!bytes.empty()) {
    const size_t before = part_.size();
    const bool may_cut = before >= least_bytes;
    const size_t until = may_cut ? std::min(before + kBytesPerLook, most_bytes_) : least_bytes;
    part_.append(bytes.substr(0, until - before));
    size_t cut = 0;
    if (may_cut) {
      const size_t size = part_.size();
      part_.append(kPlacesAtOnce, '\0');
      cut = find_cut({part_.data(), size}, before + 1, most_bytes_ / 8 / 256 - 1);
      part_.resize(cut > 0 ? cut : size);
    }
    bytes.remove_prefix(part_.size() - before);
    if (cut > 0 || part_.size() == most_bytes_) end();
  }
}

void Cutter::end() {
  if (!part_.empty()) take_(part_);
  part_.clear();
}

}  // namespace tickrec::format
