#pragma once

#include <emmintrin.h>

#include <bit>
#include <string_view>

namespace tickrec::gateway {

// As text.find(part, from), for a `part` that is not empty. That stops at each first letter, and
// memmem() makes a table for each call. This tries 16 places at once, by their first and last
// bytes.
inline size_t find_text(std::string_view text, std::string_view part, size_t from = 0) {
  constexpr size_t kPlaces = sizeof(__m128i);
  const auto equal_at = [&](size_t place, char byte) {
    return _mm_cmpeq_epi8(_mm_loadu_si128(reinterpret_cast<const __m128i*>(text.data() + place)),
                          _mm_set1_epi8(byte));
  };
  const size_t to_last = part.size() - 1;
  for (; from + to_last + kPlaces <= text.size(); from += kPlaces) {
    unsigned likely = _mm_movemask_epi8(
        _mm_and_si128(equal_at(from, part.front()), equal_at(from + to_last, part.back())));
    for (; likely != 0; likely &= likely - 1) {
      const size_t place = from + std::countr_zero(likely);
      if (text.substr(place, part.size()) == part) return place;
    }
  }
  return text.find(part, from);
}

}  // namespace tickrec::gateway
