#include "state/hand_over/repacking.hpp"

#include "state/types/elements.hpp"

namespace tickrec::types {
namespace {

constexpr uint64_t kWordBytes = 8;
constexpr uint64_t kShortestDequeMap = 8;  // libstdc++'s own.
constexpr uint64_t kBytesPerBlock = 64;    // A block's header, and what rounding may add.

// A deque's last block always has room for one more.
uint64_t deque_blocks(uint64_t count, const Type& element) {
  return count / deque_block_length(element.size) + 1;
}

Repacking repack_deque(const WorldView& original, uint64_t address, uint64_t count,
                       const Match& deque, game::Game& game) {
  const auto old_word = [&](uint64_t index) { return original.read(address + kWordBytes * index); };
  if (old_word(0) == 0) return {};  // It was never constructed.
  Repacking made{.old_directory = {old_word(0), kWordBytes * old_word(1)}};
  if (keeps_its_blocks(deque)) {
    for (uint64_t i = 0; i < kDequeBytes / kWordBytes; ++i)
      made.words[address + kWordBytes * i] = old_word(i);
    return made;
  }
  made.old_blocks.push_back(old_word(0));
  for (uint64_t entry = old_word(5); entry <= old_word(9); entry += kWordBytes)
    made.old_blocks.push_back(original.read(entry));

  const Type& element = deque.element->patched();
  const uint64_t length = deque_block_length(element.size);
  const uint64_t blocks = deque_blocks(count, element);
  const uint64_t map_length = std::max(kShortestDequeMap, blocks + 2);
  const uint64_t map = game.allocate(kWordBytes * map_length, kWordBytes);
  auto* const entries = reinterpret_cast<uint64_t*>(map) + (map_length - blocks) / 2;
  for (uint64_t i = 0; i < blocks; ++i)
    entries[i] = game.allocate(length * element.size, element.alignment);
  const auto place_of = [&](uint64_t i) { return entries[i / length] + i % length * element.size; };
  for (uint64_t i = 0; i < count; ++i) made.places.push_back(place_of(i));

  std::vector<uint64_t> words{map, map_length};
  for (const uint64_t i : {uint64_t{0}, count}) {
    const uint64_t* const entry = &entries[i / length];
    words.insert(words.end(), {place_of(i), *entry, *entry + length * element.size,
                               reinterpret_cast<uint64_t>(entry)});
  }
  for (uint64_t i = 0; i < words.size(); ++i) made.words[address + kWordBytes * i] = words[i];
  return made;
}

// Where a key belongs depends on the address of the table's control bytes, so those stay. The table
// frees only their block, and so the new slots last as long as the world does.
Repacking repack_flat_table(const WorldView& original, const Census::Leaf& table,
                            const Elements& elements, game::Game& game) {
  const uint64_t slots = original.read(table.address + kSlotCountOffset);
  if (slots == 0) return {};
  const Match& element = *table.match->element;
  const uint64_t from = original.read(table.address + kSlotsOffset);
  const uint64_t to = game.allocate(slots * element.size(kPatched), element.patched().alignment);
  Repacking made{.words = {{table.address + kSlotsOffset, to}}};
  for (const uint64_t old : elements.scattered)
    made.places.push_back(to + (old - from) / element.size(kOriginal) * element.size(kPatched));
  return made;
}

}  // namespace

bool keeps_its_blocks(const Match& container) {
  return container.original().kind == Kind::kDeque && container.element->is_rebuilt_in_place();
}

uint64_t bytes_to_repack(const WorldView& original, const Census::Leaf& container) {
  const Type& type = container.match->original();
  const Type& element = container.match->element->patched();
  const uint64_t overhead = kBytesPerBlock + element.alignment;
  if (type.kind == Kind::kFlatTable)
    return original.read(container.address + kSlotCountOffset) * element.size + overhead;
  const uint64_t blocks =
      deque_blocks(elements_of(original, type, container.address).count, element);
  return (blocks + 1) * (deque_block_length(element.size) * element.size + overhead + kWordBytes);
}

Repacking repack(const WorldView& original, const Census::Leaf& container, game::Game& game) {
  const Type& type = container.match->original();
  const Elements elements = elements_of(original, type, container.address);
  if (type.kind == Kind::kFlatTable) return repack_flat_table(original, container, elements, game);
  return repack_deque(original, container.address + type.size - kDequeBytes, elements.count,
                      *container.match, game);
}

}  // namespace tickrec::types
