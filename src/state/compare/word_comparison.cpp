#include "state/compare/word_comparison.hpp"

#include "state/types/address_search.hpp"

namespace tickrec::types {

using ingame::kPageBytes;
using ingame::kWorldAddress;

WordComparison::WordComparison(BuildPair& builds, Both<WorldView> worlds)
    : builds_(builds), worlds_(worlds) {
  for (const BuildPair::Global& global : builds.globals()) {
    for (const Side side : kSides)
      globals_by_end_[side][global.symbols[side]->address + global.symbols[side]->size] = &global;
  }
}

bool WordComparison::are_alike() {
  return are_alike(
      {{0, std::max(worlds_[kOriginal].world().size(), worlds_[kPatched].world().size())}});
}

bool WordComparison::are_alike(const Changes& changes) {
  const auto headers = for_both([&](Side side) { return worlds_[side].header(); });
  const uint64_t heap = headers[kOriginal].heap_begin;
  if (!builds_.changes().empty() || heap != headers[kPatched].heap_begin ||
      headers[kOriginal].saved_bytes != headers[kPatched].saved_bytes ||
      headers[kOriginal].float_modes != headers[kPatched].float_modes ||
      headers[kOriginal].rand != headers[kPatched].rand ||
      !builds_.are_alike(headers[kOriginal].root, headers[kPatched].root, worlds_[kPatched])) {
    return false;
  }
  for (const Side side : kSides) {
    for (const elf::Symbol* global : builds_.folded_globals(side)) {
      if (!has_first_value(worlds_[side], *global)) return false;
    }
  }
  // What only the larger heap has, nothing that is alike can point to.
  const uint64_t heap_end = std::min(headers[kOriginal].heap_end, headers[kPatched].heap_end);
  return std::ranges::all_of(changes, [&](const Change& change) {
    const uint64_t begin = kWorldAddress + change.begin / 8 * 8;
    const uint64_t end = kWorldAddress + ingame::round_up(change.end, 8);
    return are_alike_in_globals(begin, std::min(end, heap)) &&
           are_alike_in_heap(std::max(begin, heap), std::min(end, heap_end));
  });
}

bool WordComparison::are_alike_in_heap(uint64_t begin, uint64_t end) {
  // Only the patch uses the reserve, so nothing that is alike can point there.
  const ingame::WorldHeader header = worlds_[kOriginal].header();
  const bool skips_reserve =
      header.has_unused_reserve() && header.reserve_end == worlds_[kPatched].header().reserve_end;
  for (uint64_t next = 0; begin < end; begin = next) {
    next = std::min(ingame::round_up(begin + 1, kPageBytes), end);
    if (skips_reserve && begin >= header.reserve_begin && begin < header.reserve_end) continue;
    if (!are_alike({begin, begin}, next - begin)) return false;
  }
  return true;
}

bool WordComparison::are_alike_in_globals(uint64_t begin, uint64_t end) {
  if (begin >= end) return true;
  for (const Side side : kSides) {
    for (auto next = globals_by_end_[side].upper_bound(begin); next != globals_by_end_[side].end();
         ++next) {
      const auto& [its_end, global] = *next;
      const uint64_t start = global->symbols[side]->address;
      if (start >= end) break;
      if (!global->match->same_bytes) return false;
      const uint64_t offset = std::max(begin, start) - start;
      const auto at = for_both([&](Side each) { return global->symbols[each]->address + offset; });
      if (!are_alike(at, std::min(end, its_end) - start - offset)) return false;
    }
  }
  return true;
}

bool WordComparison::are_alike(Both<uint64_t> at, uint64_t size) {
  const auto bytes = for_both([&](Side side) { return worlds_[side].bytes(at[side], size); });
  bool are_alike = true;
  const auto check_word = [&](uint64_t offset) {
    const auto words = for_both([&](Side side) { return worlds_[side].read(at[side] + offset); });
    are_alike =
        are_alike && builds_.are_alike(words[kOriginal], words[kPatched], worlds_[kPatched]);
  };
  const uint64_t first = std::min(-at[kOriginal] % 8, size);
  const uint64_t end = first + (size - first) / 8 * 8;
  if (bytes[kOriginal] == bytes[kPatched]) {
    // Equal words may point to different things.
    for_each_possible_address(bytes[kOriginal], [&](size_t offset) {
      if ((offset - first) % 8 == 0 && offset < end) check_word(offset);
    });
    return are_alike;
  }
  for (uint64_t offset = first; offset < end && are_alike; offset += 8) check_word(offset);
  return are_alike && bytes[kOriginal].substr(0, first) == bytes[kPatched].substr(0, first) &&
         bytes[kOriginal].substr(end) == bytes[kPatched].substr(end);
}

}  // namespace tickrec::types
