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

LineSet SentPages::take_changes(size_t page) {
  const char* const now = &world_[page * world::kPageBytes];
  char* const sent = &copy_.bytes()[page * world::kPageBytes];
  LineSet lines = was_sent_[page] ? 0 : ~LineSet{0};
  for (size_t line = 0; was_sent_[page] && line < 64; ++line) {
    lines |= LineSet{lines_differ(now + line * kLineBytes, sent + line * kLineBytes)} << line;
  }
  was_sent_[page] = true;
  for_each_run(now, lines, [&](std::span<const char> run) {
    std::memcpy(sent + (run.data() - now), run.data(), run.size());
  });
  return lines;
}

}  // namespace tickrec::rerun
