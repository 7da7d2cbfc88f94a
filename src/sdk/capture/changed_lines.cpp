#include "sdk/capture/changed_lines.hpp"

#include <immintrin.h>

namespace tickrec::capture {
namespace {

struct [[gnu::packed]] PageHead {
  uint8_t page;
  uint16_t bytes;
  uint64_t lines;
};
using Line = std::array<uint64_t, 8>;
constexpr size_t kQuarterLines = kPageLines / kPageQuarters;

// Each of these two updates one line, and adds it at `out` if it has changed.
struct AnyProcessor {
  static bool update_line(const char* live, char* copy, char*& out) {
    const auto same = [&](size_t part) {
      return _mm_cmpeq_epi8(_mm_load_si128(reinterpret_cast<const __m128i*>(live) + part),
                            _mm_load_si128(reinterpret_cast<const __m128i*>(copy) + part));
    };
    if (_mm_movemask_epi8(same(0) & same(1) & same(2) & same(3)) == 0xffff) return false;
    Line before, after;
    std::memcpy(&before, copy, sizeof before);
    for (size_t word = 0; word < after.size(); ++word)
      after[word] = reinterpret_cast<const volatile uint64_t*>(live)[word];
    std::memcpy(copy, &after, sizeof after);
    char& mask = *out++;
    unsigned words = 0;
    // With no branch, since none could be predicted.
    for (size_t word = 0; word < after.size(); ++word) {
      const uint64_t difference = before[word] ^ after[word];
      const auto differs = static_cast<unsigned>(difference != 0);
      std::memcpy(out, &difference, sizeof difference);
      out += sizeof difference * differs;
      words |= differs << word;
    }
    mask = static_cast<char>(words);
    return true;
  }

  static void apply_line(const char*& in, char* line) {
    for (auto words = static_cast<uint8_t>(*in++); words != 0; words &= words - 1, in += 8) {
      char* const at = line + sizeof(uint64_t) * std::countr_zero(words);
      uint64_t word = 0, difference = 0;
      std::memcpy(&word, at, sizeof word);
      std::memcpy(&difference, in, sizeof word);
      word ^= difference;
      std::memcpy(at, &word, sizeof word);
    }
  }
};

struct Avx512 {
  [[gnu::target("avx512f,popcnt")]] static bool update_line(const char* live, char* copy,
                                                            char*& out) {
    const __m512i after = *reinterpret_cast<const volatile __m512i*>(live);
    const __m512i difference = after ^ _mm512_load_si512(copy);
    const __mmask8 words = _mm512_test_epi64_mask(difference, difference);
    _mm512_mask_store_epi64(copy, words, after);
    *out = static_cast<char>(words);
    _mm512_storeu_si512(out + 1, _mm512_maskz_compress_epi64(words, difference));
    out += static_cast<int>(words != 0) + 8 * __builtin_popcount(words);
    return words != 0;
  }

  [[gnu::target("avx512f,popcnt")]] static void apply_line(const char*& in, char* line) {
    const auto words = static_cast<__mmask8>(*in);
    _mm512_storeu_si512(line,
                        _mm512_loadu_si512(line) ^ _mm512_maskz_expandloadu_epi64(words, in + 1));
    in += 1 + 8 * __builtin_popcount(words);
  }
};

// This races with the game on purpose, as a seqlock's reader does: the caller finds out afterwards
// whether a step has begun. tools/tsan-suppressions.txt names it.
template <typename Processor>
char* update_from_live_page(size_t page, Quarters quarters, const char* live, char* copy,
                            char* start) {
  char* out = start + sizeof(PageHead);
  uint64_t lines = 0;
  for (unsigned left = quarters; left != 0; left &= left - 1) {
    const size_t first = std::countr_zero(left) * kQuarterLines;
    for (size_t line = first; line < first + kQuarterLines; ++line) {
      const size_t at = line * kLineBytes;
      // The processor's own prefetching stops at the end of a page.
      __builtin_prefetch(live + kPageBytes + at);
      __builtin_prefetch(copy + kPageBytes + at);
      lines |= uint64_t{Processor::update_line(live + at, copy + at, out)} << line;
    }
  }
  std::atomic_thread_fence(std::memory_order_acquire);
  if (lines == 0) return start;
  const PageHead head{static_cast<uint8_t>(page % kBlockPages), static_cast<uint16_t>(out - start),
                      lines};
  std::memcpy(start, &head, sizeof head);
  return out;
}

[[gnu::target("avx512f,popcnt"), gnu::flatten]] char* update_with_avx512(size_t page,
                                                                         Quarters quarters,
                                                                         const char* live,
                                                                         char* copy, char* out) {
  return update_from_live_page<Avx512>(page, quarters, live, copy, out);
}

template <typename Processor>
void apply_to_block(BytesView lines, PageSet pages, std::span<char> block) {
  for (PageHead head{}; !lines.empty(); lines.remove_prefix(head.bytes)) {
    std::memcpy(&head, lines.data(), sizeof head);
    if ((pages >> head.page & 1) == 0) continue;
    const char* in = lines.data() + sizeof head;
    for (uint64_t left = head.lines; left != 0; left &= left - 1)
      Processor::apply_line(in,
                            &block[head.page * kPageBytes + std::countr_zero(left) * kLineBytes]);
  }
}

[[gnu::target("avx512f,popcnt"), gnu::flatten]] void apply_with_avx512(BytesView lines,
                                                                       PageSet pages,
                                                                       std::span<char> block) {
  apply_to_block<Avx512>(lines, pages, block);
}

}  // namespace

std::vector<UpdatePage*> ways_to_update_a_page() {
  if (!__builtin_cpu_supports("avx512f")) return {update_from_live_page<AnyProcessor>};
  return {update_with_avx512, update_from_live_page<AnyProcessor>};
}

char* update_page(size_t page, Quarters quarters, const char* live, char* copy, char* out) {
  static UpdatePage* const fastest = ways_to_update_a_page().front();
  return fastest(page, quarters, live, copy, out);
}

std::vector<ApplyLines*> ways_to_apply_lines() {
  if (!__builtin_cpu_supports("avx512f")) return {apply_to_block<AnyProcessor>};
  return {apply_with_avx512, apply_to_block<AnyProcessor>};
}

void apply_changed_lines(BytesView lines, PageSet pages, std::span<char> block) {
  static ApplyLines* const fastest = ways_to_apply_lines().front();
  fastest(lines, pages, block);
}

}  // namespace tickrec::capture
