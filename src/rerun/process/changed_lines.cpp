#include "rerun/process/changed_lines.hpp"

#include <cstring>

namespace tickrec::rerun {
namespace {

bool lines_differ(const char* first, const char* second) {
  const auto differing = [&](size_t at) {
    uint64_t one = 0, other = 0;
    std::memcpy(&one, first + at, sizeof one);
    std::memcpy(&other, second + at, sizeof other);
    return one ^ other;
  };
  uint64_t any = 0;
#pragma GCC unroll 8
  for (size_t at = 0; at < kLineBytes; at += sizeof any) any |= differing(at);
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
