#include "sdk/capture/write_marks.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/error.hpp"
#include "game/loader/cards.hpp"
#include "sdk/capture/bytes_processed.hpp"

namespace tickrec::capture {
namespace {

using namespace game::cards;

constexpr size_t kCardsInPage = kPageBytes / kCardBytes;

// A step that is unseen costs a scan, which is about what page faults cost in this many light
// steps.
constexpr size_t kCostOfUnseenStep = 30;
// Page faults cannot follow a step that writes this many pages, so it would cost a scan as well.
constexpr size_t kHeavyStepPages = 256;
// A few in a row, as when a level loads, are forgiven.
constexpr size_t kMostUnseenDebt = 8 * kCostOfUnseenStep;

}  // namespace

bool WriteMarks::can_cover(size_t world_bytes) { return world_bytes <= kMostWorldBytes; }

WriteMarks::WriteMarks(std::span<const char> world)
    : address_(reinterpret_cast<uint64_t>(world.data())), pages_(world.size() / kPageBytes) {
  TICKREC_ASSERT(map_table() && can_cover(world.size()) && address_ % kPageBytes == 0);
  // Writing them all also spares the first steps their page faults.
  for (size_t page = 0; page < pages_.size(); ++page) {
    std::memset(&byte_at(card_address(address_ + page * kPageBytes)), 0, kCardsInPage);
  }
  byte_at(kUnseenAddress) = 0;
}

void WriteMarks::grow(size_t pages) {
  can_cover(pages * kPageBytes) ? pages_.resize(pages) : mark_unseen_for_good();
}

std::optional<std::span<const uint32_t>> WriteMarks::take() {
  bytes_processed += pages_.size() * kCardsInPage;
  size_t count = 0;
  bool is_reached = true;  // By a mark in the card before. The world's first page may always be.
  for (uint32_t page = 0; page < pages_.size(); ++page) {
    uint8_t* const cards = &byte_at(card_address(address_ + page * kPageBytes));
    uint64_t halves[2];
    static_assert(sizeof halves == kCardsInPage);
    std::memcpy(halves, cards, sizeof halves);
    if ((halves[0] | halves[1]) == 0 && !is_reached) [[likely]]
      continue;
    pages_[count++] = page;
    is_reached = cards[kCardsInPage - 1] != 0;
    std::memset(cards, 0, kCardsInPage);
  }
  if ((std::exchange(byte_at(kUnseenAddress), 0) | byte_at(kUnseenForGoodAddress)) != 0) {
    unseen_debt_ += kCostOfUnseenStep;
    return std::nullopt;
  }
  unseen_debt_ -= std::min(unseen_debt_, count >= kHeavyStepPages ? kCostOfUnseenStep : 1);
  return std::span(pages_).first(count);
}

bool WriteMarks::are_useless() const {
  return byte_at(kUnseenForGoodAddress) != 0 || unseen_debt_ > kMostUnseenDebt;
}

}  // namespace tickrec::capture
