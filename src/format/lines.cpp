#include "format/lines.hpp"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "base/error.hpp"
#include "format/compression.hpp"

namespace tickrec::format {
namespace {

enum class Coding : uint8_t { kPlain = 1, kCompressed = 2 };

using Word = uint64_t;
using Line = std::array<Word, 8>;
constexpr size_t kPageLines = 64;
constexpr size_t kPageBytes = kPageLines * sizeof(Line);
constexpr size_t kMostPages = 64;
constexpr size_t kMostBodyBytes = 8 + kMostPages * (8 + kPageLines + kPageBytes);
// The build cannot count on an instruction for it.
constexpr auto kBitCounts = [] {
  std::array<uint8_t, 256> counts{};
  for (unsigned byte = 0; byte < counts.size(); ++byte) counts[byte] = std::popcount(byte);
  return counts;
}();

// Each kind of mask, and the words, are kept apart, since they compress differently.
class Encoder {
 public:
  void add_page(size_t page, const char* bytes) {
    static const bool has_avx512 = __builtin_cpu_supports("avx512f");
    const uint64_t lines = has_avx512 ? add_lines_with_avx512(bytes) : add_lines(bytes);
    if (lines == 0) return;
    line_masks_[std::popcount(pages_)] = lines;
    pages_ |= uint64_t{1} << page;
  }

  // Leaves it empty.
  Bytes take_plain() {
    Bytes body(1, static_cast<char>(Coding::kPlain));
    body.reserve(9 + sizeof line_masks_ + lines_ + words_ * sizeof(Word));
    const auto append = [&](const void* data, size_t size) {
      body.append(static_cast<const char*>(data), size);
    };
    append(&pages_, sizeof pages_);
    append(line_masks_.data(), std::popcount(pages_) * sizeof(uint64_t));
    append(word_masks_.data(), lines_);
    append(values_.data(), words_ * sizeof(Word));
    pages_ = lines_ = words_ = 0;
    return body;
  }

 private:
  // Both return a bit for each line of the page that is not zero.
  uint64_t add_lines(const char* page) {
    uint64_t lines = 0;
    for (size_t index = 0; index < kPageLines; ++index) {
      Line line;
      std::memcpy(&line, page + index * sizeof line, sizeof line);
      Word any = 0;
      for (const Word word : line) any |= word;
      if (any == 0) continue;
      lines |= uint64_t{1} << index;
      add_line(line);
    }
    return lines;
  }

  [[gnu::target("avx512f,popcnt")]] uint64_t add_lines_with_avx512(const char* page) {
    uint64_t lines = 0;
    uint8_t* mask = &word_masks_[lines_];
    Word* out = &values_[words_];
    for (size_t index = 0; index < kPageLines; ++index) {
      const __m512i line = _mm512_loadu_si512(page + index * sizeof(Line));
      const __mmask8 words = _mm512_test_epi64_mask(line, line);
      _mm512_storeu_si512(out, _mm512_maskz_compress_epi64(words, line));
      out += __builtin_popcount(words);
      *mask = words;
      mask += static_cast<int>(words != 0);
      lines |= uint64_t{words != 0} << index;
    }
    lines_ = mask - word_masks_.data();
    words_ = out - values_.data();
    return lines;
  }

  // With no branch, since none could be predicted.
  void add_line(const Line& line) {
    unsigned mask = 0;
    Word* out = &values_[words_];
    for (size_t index = 0; index < line.size(); ++index) {
      const auto is_set = static_cast<unsigned>(line[index] != 0);
      *out = line[index];
      out += is_set;
      mask |= is_set << index;
    }
    words_ = out - values_.data();
    word_masks_[lines_++] = static_cast<uint8_t>(mask);
  }

  uint64_t pages_ = 0;
  size_t lines_ = 0;
  size_t words_ = 0;
  std::array<uint64_t, kMostPages> line_masks_{};
  std::vector<uint8_t> word_masks_ = std::vector<uint8_t>(kMostPages * kPageLines);
  std::vector<Word> values_ = std::vector<Word>(kMostPages * kPageBytes / sizeof(Word));
};

void for_each_bit(uint64_t mask, auto&& visit) {
  for (; mask != 0; mask &= mask - 1) visit(static_cast<size_t>(std::countr_zero(mask)));
}

[[noreturn]] void fail_as_damaged() { fail(Cause::kDamaged, "a checkpoint's lines are damaged"); }

// A chunk may end within its last word.
void xor_word(std::span<char> chunk, size_t at, const char* value) {
  if (at + sizeof(Word) <= chunk.size()) {
    Word word = 0, mask = 0;
    std::memcpy(&word, &chunk[at], sizeof word);
    std::memcpy(&mask, value, sizeof mask);
    word ^= mask;
    std::memcpy(&chunk[at], &word, sizeof word);
    return;
  }
  if (at >= chunk.size()) fail_as_damaged();
  for (char& byte : chunk.subspan(at)) byte ^= *value++;
}

[[gnu::target("avx512f")]] void xor_line_with_avx512(char* line, uint8_t words,
                                                     const char* values) {
  _mm512_storeu_si512(line,
                      _mm512_loadu_si512(line) ^ _mm512_maskz_expandloadu_epi64(words, values));
}

void xor_line(std::span<char> chunk, size_t at, uint8_t words, const char* values) {
  static const bool has_avx512 = __builtin_cpu_supports("avx512f");
  if (has_avx512 && at + sizeof(Line) <= chunk.size())
    return xor_line_with_avx512(&chunk[at], words, values);
  for_each_bit(words, [&](size_t word) {
    xor_word(chunk, at + word * sizeof(Word), values);
    values += sizeof(Word);
  });
}

void apply_body(BytesView body, std::span<char> chunk) {
  ByteReader in(body);
  const auto pages = in.fixed<uint64_t>();
  std::array<uint64_t, kMostPages> line_masks{};
  size_t lines = 0;
  for_each_bit(
      pages, [&](size_t page) { lines += std::popcount(line_masks[page] = in.fixed<uint64_t>()); });
  const BytesView word_masks = in.raw(lines);
  const BytesView values = in.rest();
  size_t next_mask = 0, next_value = 0;
  for_each_bit(pages, [&](size_t page) {
    for_each_bit(line_masks[page], [&](size_t line) {
      const auto words = static_cast<uint8_t>(word_masks[next_mask++]);
      const size_t bytes = kBitCounts[words] * sizeof(Word);
      if (values.size() - next_value < bytes) fail_as_damaged();
      xor_line(chunk, page * kPageBytes + line * sizeof(Line), words, values.data() + next_value);
      next_value += bytes;
    });
  });
  if (next_value != values.size()) fail_as_damaged();
}

}  // namespace

Bytes encode_plain_lines(std::span<const char> difference, uint64_t pages) {
  TICKREC_ASSERT(difference.size() <= kMostPages * kPageBytes);
  thread_local Encoder encoder;
  for_each_bit(pages, [&](size_t page) {
    if (page * kPageBytes >= difference.size()) return;
    const std::span<const char> rest = difference.subspan(page * kPageBytes);
    if (rest.size() >= kPageBytes) return encoder.add_page(page, rest.data());
    std::array<char, kPageBytes> padded{};
    std::ranges::copy(rest, padded.begin());
    encoder.add_page(page, padded.data());
  });
  return encoder.take_plain();
}

Bytes encode_lines(std::span<const char> difference, uint64_t pages) {
  Bytes plain = encode_plain_lines(difference, pages);
  const BytesView body = BytesView(plain).substr(1);
  const std::optional<Bytes> sample = sample_of(body);
  if (sample && compress(*sample).size() >= sample->size()) return plain;
  const Bytes frame = compress(body);
  // Below an eighth, what it saves is not worth a reader's time.
  if (frame.size() >= body.size() - body.size() / 8) return plain;
  return static_cast<char>(Coding::kCompressed) + frame;
}

bool are_lines(BytesView content) {
  return content.starts_with(static_cast<char>(Coding::kPlain)) ||
         content.starts_with(static_cast<char>(Coding::kCompressed));
}

void apply_lines(BytesView content, std::span<char> chunk) {
  if (!are_lines(content)) fail_as_damaged();
  ByteReader in(content);
  if (in.fixed<Coding>() == Coding::kPlain) return apply_body(in.rest(), chunk);
  apply_body(decompress(in.rest(), kMostBodyBytes), chunk);
}

}  // namespace tickrec::format
