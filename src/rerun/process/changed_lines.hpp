#pragma once

#include <bit>

#include "sdk/capture/mapping.hpp"

namespace tickrec::rerun {

// A game often changes a few bytes in each of many pages, so pages travel to a re-run as the lines
// that changed. A LineSet has a bit for each line of one page.
using LineSet = uint64_t;
constexpr size_t kLineBytes = capture::kPageBytes / 64;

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

// Makes the page at `copy` equal to the one at `page`, and returns the lines that it had to change.
LineSet copy_changed_lines(const char* page, char* copy);

}  // namespace tickrec::rerun
