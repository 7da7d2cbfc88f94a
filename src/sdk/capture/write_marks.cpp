#include "sdk/capture/write_marks.hpp"

#include <emmintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/error.hpp"
#include "game/runtime/cards.hpp"
#include "sdk/capture/bytes_processed.hpp"

namespace tickrec::capture {
namespace {

using namespace game::cards;

constexpr size_t kCardsInPage = kPageBytes / kCardBytes;
static_assert(kCardsInPage == 16 && 1 << kMostCardBits == kPageBytes &&
              kGrainBytes == kQuarterBytes);
// The processor does not prefetch across pages of the table by itself.
constexpr size_t kTableBytesAhead = 1024;

// A step that is unseen costs a scan, which is about what page faults cost in this many light
// steps.
constexpr size_t kCostOfUnseenStep = 30;
// Page faults cannot follow a step that writes this many pages, so it would cost a scan as well.
constexpr size_t kHeavyStepPages = 256;
// A few in a row, as when a level loads, are forgiven.
constexpr size_t kMostUnseenDebt = 8 * kCostOfUnseenStep;

uint8_t* cards_of(uint64_t world_address, size_t page) {
  return &byte_at(card_address(world_address + page * kPageBytes));
}

// A bit for each card in a line of the table that has a mark. Most lines have none.
[[gnu::always_inline]] inline uint64_t marks_in_line(const uint8_t* line) {
  __builtin_prefetch(line + kTableBytesAhead);
  const auto* const parts = reinterpret_cast<const __m128i*>(line);
  const auto marks_in = [](__m128i bytes) -> uint64_t {
    return _mm_movemask_epi8(_mm_cmpgt_epi8(bytes, _mm_setzero_si128()));
  };
  if (marks_in(parts[0] | parts[1] | parts[2] | parts[3]) == 0) return 0;
  return marks_in(parts[0]) | marks_in(parts[1]) << 16 | marks_in(parts[2]) << 32 |
         marks_in(parts[3]) << 48;
}

// Clears the marks of a world, and calls `visit` in order with each page that had any. It also
// gives a bit for each 256 bytes of that page whose card was marked.
void take_marks(uint64_t world_address, size_t pages, auto&& visit) {
  const unsigned bits = card_bits;
  const uint64_t bytes_of_line = kLineBytes << bits;
  const unsigned cards_in_page = kPageBytes >> bits;
  const unsigned width = kCardsInPage / cards_in_page;
  const uint64_t end = world_address + pages * kPageBytes;
  for (uint64_t at = world_address & -bytes_of_line; at < end; at += bytes_of_line) {
    uint8_t* const line = &byte_at(card_address(at, bits));
    for (uint64_t left = marks_in_line(line); left != 0;) {
      const unsigned first = std::countr_zero(left) & -cards_in_page;
      const uint64_t page = (at + (first << bits) - world_address) / kPageBytes;
      const unsigned cards = left >> first & ((1U << cards_in_page) - 1);
      left ^= uint64_t{cards} << first;
      if (page >= pages) continue;
      unsigned marked = width == 1 ? cards : 0;
      for (unsigned card = 0; width > 1 && card < cards_in_page; ++card)
        marked |= (cards >> card & 1) * ((1U << width) - 1) << card * width;
      std::memset(line + first, 0, cards_in_page);
      visit(static_cast<uint32_t>(page), marked);
    }
  }
  bytes_processed += pages * cards_in_page;
}

// Far quicker where most pages have marks, since it clears whole lines of the table.
void clear_marks(uint64_t world_address, size_t pages) {
  const unsigned bits = card_bits;
  const uint64_t bytes_of_line = kLineBytes << bits;
  const uint64_t end = world_address + pages * kPageBytes;
  for (uint64_t at = world_address & -bytes_of_line; at < end; at += bytes_of_line) {
    uint8_t* const line = &byte_at(card_address(at, bits));
    if (marks_in_line(line) != 0) std::memset(line, 0, kLineBytes);
  }
  bytes_processed += pages * (kPageBytes >> bits);
}

Quarters quarters_of(unsigned cards) {
  Quarters quarters = 0;
  for (size_t quarter = 0; quarter < kPageQuarters; ++quarter, cards >>= 4) {
    quarters |= static_cast<unsigned>((cards & 0b1111) != 0) << quarter;
  }
  return quarters;
}

// An instruction's marks are in a row, so those that ran on have no gap before them.
void wrap_overrun() {
  const uint64_t overrun = overrun_address();
  for (uint64_t card = 0; card < overrun - kTableAddress && byte_at(overrun + card) != 0; ++card)
    byte_at(kTableAddress + card) = std::exchange(byte_at(overrun + card), 0);
}

}  // namespace

WriteMarks::WriteMarks(std::span<const char> world)
    : address_(reinterpret_cast<uint64_t>(world.data())),
      pages_(world.size() / kPageBytes, kMostPages) {
  TICKREC_ASSERT(map_table() && address_ % kPageBytes == 0);
  forget();
}

void WriteMarks::forget() {
  wrap_overrun();
  clear_marks(address_, pages_.size());
  byte_at(kUnseenAddress) = 0;
}

// The table for the rest stays the kernel's one page of zeroes, which is always in the cache.
void WriteMarks::prepare_for(std::span<const char> world) {
  for (size_t page = 0; page < pages_.size(); ++page) {
    pages_[page] = {};
    if (!is_zeroes({&world[page * kPageBytes], kPageBytes})) *cards_of(address_, page) = 0;
  }
}

std::optional<std::span<const WrittenPage>> WriteMarks::take() {
  wrap_overrun();
  size_t count = 0;
  const auto add = [&](uint32_t page, Quarters quarters) {
    if (count == 0 || pages_[count - 1].page != page) pages_[count++] = {page, 0};
    pages_[count - 1].quarters |= quarters;
  };
  add(0, 1);  // A mark before the world may stand for its start.
  if (byte_at(kUnseenAddress) != 0) {
    clear_marks(address_, pages_.size());
  } else {
    take_marks(address_, pages_.size(), [&](uint32_t page, unsigned marked) {
      add(page, quarters_of(marked | marked << 1));
      if (marked >> (kCardsInPage - 1) != 0 && page + 1 < pages_.size()) add(page + 1, 1);
    });
  }
  if ((std::exchange(byte_at(kUnseenAddress), 0) | byte_at(kUnseenForGoodAddress)) != 0) {
    unseen_debt_ += kCostOfUnseenStep;
    return std::nullopt;
  }
  unseen_debt_ -= std::min(unseen_debt_, count >= kHeavyStepPages ? kCostOfUnseenStep : 1);
  return std::span(pages_.begin(), count);
}

bool WriteMarks::are_useless() const { return are_removed() || unseen_debt_ > kMostUnseenDebt; }

bool WriteMarks::are_removed() { return byte_at(kUnseenForGoodAddress) != 0; }

}  // namespace tickrec::capture
