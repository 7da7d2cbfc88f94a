#pragma once

#include <bit>
#include <vector>

#include "world/mapping.hpp"

namespace tickrec::rerun {

// A game often changes a few bytes in each of many pages, so pages travel to a re-run as the lines
// that changed. A LineSet has a bit for each line of one page.
using LineSet = uint64_t;
constexpr size_t kLineBytes = world::kPageBytes / 64;

// Calls `visit` with each run of adjacent `lines` of the page at `page`.
template <typename Char>
void for_each_run(Char* page, LineSet lines, const auto& visit) {
  while (lines != 0) {
    const int first = std::countr_zero(lines);
    const int count = std::countr_one(lines >> first);
    visit(std::span<Char>(page + first * kLineBytes, count * kLineBytes));
    lines &= lines + (LineSet{1} << first);
  }
}

// Remembers each page of a world as it was last sent. Only pages that were sent take memory.
class SentPages {
 public:
  explicit SentPages(std::span<const char> world)
      : world_(world), copy_(world.size()), was_sent_(world.size() / world::kPageBytes) {}

  // The lines of `page` that differ from the last call's: all of them, the first time.
  LineSet take_changes(size_t page);

 private:
  std::span<const char> world_;
  world::Mapping copy_;
  std::vector<bool> was_sent_;
};

}  // namespace tickrec::rerun
