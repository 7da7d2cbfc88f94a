#include "sdk/capture/write_marks.hpp"

#include <emmintrin.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/error.hpp"
#include "game/runtime/cards.hpp"
#include "sdk/capture/bytes_processed.hpp"

namespace tickrec::capture {
namespace {

using namespace game::cards;

constexpr size_t kCardsInPage = kPageBytes / kCardBytes;
static_assert(kCardsInPage == sizeof(__m128i) && kGrainBytes == kQuarterBytes);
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

// Whether a line of the table starts here and has no mark, which is true of most.
bool starts_clear_line(const uint8_t* cards) {
  if (reinterpret_cast<uint64_t>(cards) % kLineBytes != 0) return false;
  __builtin_prefetch(cards + kTableBytesAhead);
  const auto* const parts = reinterpret_cast<const __m128i*>(cards);
  const __m128i any = parts[0] | parts[1] | parts[2] | parts[3];
  return _mm_movemask_epi8(_mm_cmpgt_epi8(any, _mm_setzero_si128())) == 0;
}

// A bit for each of a page's cards that has a mark.
unsigned marked_cards(const uint8_t* cards) {
  const __m128i bytes = _mm_load_si128(reinterpret_cast<const __m128i*>(cards));
  return _mm_movemask_epi8(_mm_cmpgt_epi8(bytes, _mm_setzero_si128()));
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
  for (uint64_t card = 0; card < kTableBytes / 2 && byte_at(kOverrunAddress + card) != 0; ++card)
    byte_at(kTableAddress + card) = std::exchange(byte_at(kOverrunAddress + card), 0);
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
  for (size_t page = 0; page < pages_.size(); ++page) {
    uint8_t* const cards = cards_of(address_, page);
    if (marked_cards(cards) != 0) std::memset(cards, 0, kCardsInPage);
  }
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
  const size_t pages = pages_.size();
  bytes_processed += pages * kCardsInPage;
  size_t count = 0;
  unsigned reached = 1;  // The first card, by a mark in the one before. The world's may always be.
  for (uint32_t page = 0; page < pages; ++page) {
    uint8_t* const cards = cards_of(address_, page);
    if (starts_clear_line(cards) && reached == 0) {
      page += kLineBytes / kCardsInPage - 1;
      continue;
    }
    const unsigned marked = marked_cards(cards);
    if ((marked | reached) == 0) continue;
    pages_[count++] = {page, quarters_of(marked | marked << 1 | reached)};
    reached = marked >> (kCardsInPage - 1);
    if (marked != 0) std::memset(cards, 0, kCardsInPage);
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
