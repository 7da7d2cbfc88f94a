// Where marked code says what it has written. A card is 256 bytes of memory, or more, and has one
// byte in a table, by the low 32 bits of its address. So a write outside the world marks a card
// too, harmlessly. A mark means that its card, or the 256 bytes after it, may have been written.
#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <atomic>

#include "game/runtime/layout.hpp"

namespace tickrec::game::cards {

// As a build has them.
constexpr unsigned kCardBits = 8;
constexpr uint64_t kCardBytes = 1 << kCardBits;
constexpr unsigned kMostCardBits = 12;
// As this process has them: see game::LargerCards.
inline std::atomic<unsigned> card_bits = kCardBits;

// Low enough to be an instruction's offset, and between a fixed program and AddressSanitizer's
// shadow.
constexpr uint64_t kTableAddress = 0x7000'0000;
// Twice what the cards take: the marks of a string instruction do not wrap round, but run on.
constexpr uint64_t kTableBytes = 2ULL << (32 - kCardBits);
// Those that have run on start here. They stand for the table's first cards, which are those of a
// world's second 2 GiB.
inline uint64_t overrun_address() { return kTableAddress + (1ULL << (32 - card_bits)); }

// Writes to the stack are not marked. Instead, code that may have moved to another stack sets a
// byte here, by the high 32 bits of (%rsp + kStackBias). That gives all of the world one byte.
constexpr uint64_t kStacksAddress = kTableAddress + kTableBytes;
constexpr int64_t kStackBias = -int64_t{static_cast<uint32_t>(ingame::kWorldAddress)};
// Set if anything in the world may have been written without a mark.
constexpr uint64_t kUnseenAddress = kStacksAddress + (ingame::kWorldAddress >> 32);
// Set, and never cleared, if that may happen at any later time too. No stack lies that low.
constexpr uint64_t kUnseenForGoodAddress = kStacksAddress + 1;

constexpr bool is_in_world(uint64_t address) {
  return address >= ingame::kWorldAddress && address < ingame::kWorldLimitAddress;
}
inline uint64_t card_address(uint64_t address, unsigned bits = card_bits) {
  return kTableAddress + (static_cast<uint32_t>(address) >> bits);
}
inline uint8_t& byte_at(uint64_t address) { return *reinterpret_cast<uint8_t*>(address); }

// Once for the process, and it takes memory only where it is used. False if the place is taken.
inline bool map_table() {
  static const bool is_mapped = [] {
    void* const table = &byte_at(kTableAddress);
    if (mmap(table, 2 * kTableBytes, PROT_READ | PROT_WRITE,
             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0) != table) {
      return false;
    }
    madvise(table, 2 * kTableBytes, MADV_NOHUGEPAGE);
    return true;
  }();
  return is_mapped;
}

// Marks are read for each part of the world of this size, and no more finely.
constexpr uint64_t kGrainBytes = 1024;

// For a write by code that has no marks.
inline void mark(uint64_t address, uint64_t size) {
  if (size == 0) return;
  byte_at(card_address(address)) = 1;
  for (uint64_t at = (address | (kGrainBytes - 1)) + 1; at - address < size; at += kGrainBytes) {
    byte_at(card_address(at)) = 1;
  }
}

inline void mark_unseen() { byte_at(kUnseenAddress) = 1; }
inline void mark_unseen_for_good() { byte_at(kUnseenForGoodAddress) = 1; }

}  // namespace tickrec::game::cards

namespace tickrec::game {

// Marks what part of these bytes is in the world.
inline void mark_in_world(uint64_t address, uint64_t size) {
  if (cards::is_in_world(address))
    cards::mark(address, std::min(size, ingame::kWorldLimitAddress - address));
}

}  // namespace tickrec::game
