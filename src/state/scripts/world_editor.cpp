#include "state/scripts/world_editor.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "game/runtime/heap.hpp"

namespace tickrec::scripts {
namespace {

using ingame::Block;
using ingame::FreeLists;
using ingame::kWorldAddress;

constexpr uint64_t kLists = kWorldAddress + offsetof(ingame::WorldHeader, free_lists);
// The links of an ingame::FreeBlock.
constexpr uint64_t kNext = sizeof(Block), kPrevious = kNext + sizeof(uint64_t);

constexpr uint64_t first_of(size_t list) {
  return kLists + offsetof(FreeLists, first) + list * sizeof(uint64_t);
}

}  // namespace

void WorldEditor::write_bytes(uint64_t address, BytesView bytes) {
  if (bytes.empty()) return;
  if (!has(address, bytes.size())) fail(Cause::kDamaged, "a Lua state leads out of the world");
  overwritten_.emplace_back(address, this->bytes(address, bytes.size()));
  std::ranges::copy(bytes, &bytes_[address - kWorldAddress]);
}

void WorldEditor::undo_all() {
  for (; !overwritten_.empty(); overwritten_.pop_back()) {
    const auto& [address, bytes] = overwritten_.back();
    std::ranges::copy(bytes, &bytes_[address - kWorldAddress]);
  }
}

uint64_t WorldEditor::allocate(uint64_t size) {
  const uint64_t bytes = ingame::round_up(size, ingame::Heap::kAlignment) + sizeof(Block);
  const auto has_room = [&](uint64_t block) {
    return read<Block>(block).bytes() >= bytes + sizeof(ingame::FreeBlock);
  };
  if (const auto world = header(); world.has_unused_reserve() && has_room(world.reserve_begin))
    return cut_from_top(world.reserve_begin, bytes);
  for (size_t list = FreeLists::kCount; list-- > 0;) {
    const uint64_t block = read(first_of(list));
    if (block == 0 || !has_room(block)) continue;
    const uint64_t payload = cut_from_top(block, bytes);
    if (const size_t now = ingame::list_for(read<Block>(block).bytes()); now != list) {
      set_first(list, read(block + kNext));
      const uint64_t next = read(first_of(now));
      write(block + kNext, next);
      if (next != 0) write(next + kPrevious, block);
      set_first(now, block);
    }
    return payload;
  }
  fail(Cause::kRefused, "the world has no room for the new functions");
}

uint64_t WorldEditor::cut_from_top(uint64_t block, uint64_t bytes) {
  auto lower = read<Block>(block);
  lower.bytes_and_flag -= bytes;
  write(block, lower);
  const uint64_t cut = block + lower.bytes();
  write(cut, Block{lower.bytes(), bytes | Block::kInUse});
  write(cut + bytes + offsetof(Block, previous_bytes), bytes);
  return cut + sizeof(Block);
}

void WorldEditor::set_first(size_t list, uint64_t block) {
  write(first_of(list), block);
  if (block != 0) write(block + kPrevious, uint64_t{0});
  const uint64_t word = kLists + offsetof(FreeLists, occupied) + list / 64 * sizeof(uint64_t);
  const uint64_t bit = uint64_t{1} << list % 64;
  write(word, block != 0 ? read(word) | bit : read(word) & ~bit);
}

}  // namespace tickrec::scripts
