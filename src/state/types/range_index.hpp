#pragma once

#include <algorithm>
#include <vector>

#include "game/runtime/layout.hpp"

namespace tickrec::types {

// Finds, page by page, the ranges of a world that overlap a given one. Each range has an `Owner`,
// and lasts for as long as is_current(owner).
template <typename Owner>
class RangeIndex {
 public:
  template <typename IsCurrent>
  void add(uint64_t address, uint64_t size, Owner owner, const IsCurrent& is_current) {
    for_each_page(address, size, [&](uint64_t page, uint16_t begin, uint16_t end) {
      if (page >= pages_.size()) pages_.resize(page + 1);
      std::vector<Entry>& entries = pages_[page];
      if (entries.size() == entries.capacity()) {
        std::erase_if(entries, [&](const Entry& entry) { return !is_current(entry.owner); });
        entries.reserve(2 * entries.size());
      }
      entries.push_back({owner, begin, end});
    });
  }

  // Calls visit(owner), current or not, once for each page in which they overlap.
  template <typename Visit>
  void for_each(uint64_t address, uint64_t size, const Visit& visit) const {
    for_each_page(address, size, [&](uint64_t page, uint16_t begin, uint16_t end) {
      if (page >= pages_.size()) return;
      for (const Entry& entry : pages_[page]) {
        if (entry.begin < end && begin < entry.end) visit(entry.owner);
      }
    });
  }

  // Whether holds(owner) for any of those. The newest in a page are tried first.
  template <typename Predicate>
  bool any_of(uint64_t address, uint64_t size, const Predicate& holds) const {
    bool found = false;
    for_each_page(address, size, [&](uint64_t page, uint16_t begin, uint16_t end) {
      found = found || (page < pages_.size() &&
                        std::any_of(
                            pages_[page].rbegin(), pages_[page].rend(),
                            [&](const Entry& entry) {
                              return entry.begin < end && begin < entry.end && holds(entry.owner);
                            }));
    });
    return found;
  }

 private:
  struct Entry {
    Owner owner;
    uint16_t begin;
    uint16_t end;
  };

  // Constants lie outside the world, and never change.
  template <typename Visit>
  static void for_each_page(uint64_t address, uint64_t size, const Visit& visit) {
    using ingame::kPageBytes;
    if (address < ingame::kWorldAddress || address >= ingame::kWorldLimitAddress) return;
    const uint64_t end =
        address - ingame::kWorldAddress + std::min(size, ingame::kWorldLimitAddress - address);
    for (uint64_t at = address - ingame::kWorldAddress; at < end;
         at += kPageBytes - at % kPageBytes) {
      const uint64_t start = at / kPageBytes * kPageBytes;
      visit(at / kPageBytes, at - start, std::min(end - start, kPageBytes));
    }
  }

  std::vector<std::vector<Entry>> pages_;
};

}  // namespace tickrec::types
