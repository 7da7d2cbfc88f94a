#include "rerun/changed_lines.hpp"

#include <array>
#include <cstring>

namespace tickrec::rerun {
namespace {

bool lines_differ(const char* first, const char* second) {
  std::array<uint64_t, kLineBytes / 8> one, other;
  std::memcpy(&one, first, kLineBytes);
  std::memcpy(&other, second, kLineBytes);
  uint64_t any = 0;
  for (size_t word = 0; word < one.size(); ++word) any |= one[word] ^ other[word];
  return any != 0;
}

}  // namespace

LineSet copy_changed_lines(const char* page, char* copy) {
  LineSet lines = 0;
  for (size_t line = 0; line < 64; ++line) {
    lines |= LineSet{lines_differ(page + line * kLineBytes, copy + line * kLineBytes)} << line;
  }
  for_each_run(page, lines, [&](std::span<const char> run) {
    std::memcpy(copy + (run.data() - page), run.data(), run.size());
  });
  return lines;
}

}  // namespace tickrec::rerun
