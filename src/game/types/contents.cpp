#include "game/types/contents.hpp"

#include <algorithm>
#include <set>

#include "game/types/address_search.hpp"

namespace tickrec::types {

bool Contents::are_equal(const elf::Symbol& original, const elf::Symbol& patched) {
  return original.size == patched.size &&
         are_equal({original.address, patched.address, original.size});
}

bool Contents::has_row_moved(const elf::Symbol& original, const elf::Symbol& patched,
                             uint64_t row_bytes, uint64_t row) {
  const uint64_t original_rows = original.size / row_bytes;
  const uint64_t patched_rows = patched.size / row_bytes;
  const auto went = [&](uint64_t from, uint64_t to) {
    return from < original_rows && to < patched_rows &&
           are_equal(
               {original.address + from * row_bytes, patched.address + to * row_bytes, row_bytes});
  };
  if (went(row, row)) return false;
  for (uint64_t other = 0; other < std::max(original_rows, patched_rows); ++other) {
    if ((went(row, other) || went(other, row)) && !went(other, other)) return true;
  }
  return false;
}

// Only the first row that differs is asked, since each question reads the whole table.
bool Contents::has_moved_rows(const elf::Symbol& original, const elf::Symbol& patched,
                              uint64_t row_bytes) {
  for (uint64_t at = 0; at + row_bytes <= std::min(original.size, patched.size); at += row_bytes) {
    if (!are_equal({original.address + at, patched.address + at, row_bytes}))
      return has_row_moved(original, patched, row_bytes, at / row_bytes);
  }
  return false;
}

Contents::Owners Contents::blocks_of(const WorldView& world,
                                     const std::vector<const elf::Symbol*>& globals) {
  Owners owners;
  for (const elf::Symbol* global : globals) {
    for (std::vector parts{std::pair(global->address, global->size)}; !parts.empty();) {
      const auto [address, size] = parts.back();
      parts.pop_back();
      for_each_word(world, address, size, [&](uint64_t, uint64_t value) {
        const HeapBlocks::Block* block = blocks().target_of(value);
        if (block != nullptr && owners.emplace(block, global).second)
          parts.emplace_back(block->payload, block->size);
      });
    }
  }
  return owners;
}

std::optional<Contents::Pointer> Contents::find_pointer_into(
    const std::vector<const elf::Symbol*>& globals) {
  const Owners owners = blocks_of(original_, globals);
  if (owners.empty()) return std::nullopt;

  const auto is_theirs = [&](uint64_t address) {
    return owners.contains(blocks().target_of(address)) ||
           std::ranges::count(globals, original_.program().file().symbol_at(address)) > 0;
  };
  std::optional<Pointer> found;
  const uint64_t end = original_.header().heap_end;
  const BytesView bytes = original_.bytes(ingame::kGlobalsAddress, end - ingame::kGlobalsAddress);
  for_each_possible_address(bytes, [&](size_t offset) {
    const uint64_t address = ingame::kGlobalsAddress + offset;
    if (found || address % sizeof(uint64_t) != 0) return;
    const auto owner = owners.find(blocks().target_of(original_.read(address)));
    if (owner != owners.end() && !is_theirs(address)) found = {address, owner->second};
  });
  return found;
}

bool Contents::are_equal(Pair start) {
  std::vector<Pair> pairs{start};
  std::set<const HeapBlocks::Block*> seen;
  while (!pairs.empty()) {
    const Pair pair = pairs.back();
    pairs.pop_back();
    const uint64_t tail = pair.size / 8 * 8;
    if (original_.bytes(pair.original + tail, pair.size % 8) !=
        patched_.bytes(pair.patched + tail, pair.size % 8)) {
      return false;
    }
    for (uint64_t offset = 0; offset < tail; offset += 8) {
      const uint64_t first = original_.read(pair.original + offset);
      const uint64_t second = patched_.read(pair.patched + offset);
      if (relocation_.are_alike(first, second, patched_)) continue;
      const HeapBlocks::Block* one = blocks().target_of(first);
      const HeapBlocks::Block* other = blocks().target_of(second);
      if (one == nullptr || other == nullptr || first - one->payload != second - other->payload)
        return false;
      if (seen.insert(one).second)
        pairs.push_back({one->payload, other->payload, std::min(one->size, other->size)});
    }
  }
  return true;
}

}  // namespace tickrec::types
