#include "state/types/static_memory.hpp"

#include <unordered_map>
#include <unordered_set>

#include "state/types/heap_blocks.hpp"

namespace tickrec::types {
namespace {

class Digester {
 public:
  explicit Digester(const WorldView& world) : world_(world), heap_(world) {}

  StaticMemory of(const Static& one) {
    if (!one.exists_in(world_)) return {std::hash<BytesView>()(one.first_bytes)};
    StaticMemory memory;
    std::vector<Block> parts{{one.address, one.size}};
    for (size_t next = 0; next < parts.size(); ++next) {
      const Block part = parts[next];
      Bytes bytes(world_.bytes(part.payload, part.size));
      for_each_word(world_, part.payload, part.size, [&](uint64_t address, uint64_t value) {
        const std::optional<Block> block = target_of(value);
        if (!block || is_the_worlds(*block)) return;
        const uint64_t name = (one.address * kMixer + parts.size()) * kMixer;
        const auto [named, is_new] = names_.try_emplace(block->payload, name);
        if (is_new) parts.push_back(*block);
        value += named->second - block->payload;
        std::memcpy(&bytes[address - part.payload], &value, sizeof value);
        memory.has_blocks = true;
      });
      bytes.resize(bytes.find_last_not_of('\0') + 1);  // A block's spare bytes vary with its place.
      memory.digest = memory.digest * kMixer + std::hash<BytesView>()(bytes);
    }
    return memory;
  }

 private:
  static constexpr uint64_t kMixer = 0x9e3779b97f4a7c15;

  std::optional<Block> target_of(uint64_t value) {
    return world_.has(value) ? heap_.target_of(value) : std::nullopt;
  }

  bool is_the_worlds(const Block& block) {
    if (!worlds_) find_the_worlds();
    return worlds_->contains(block.payload);
  }

  void find_the_worlds() {
    worlds_.emplace();
    std::vector<Block> unread;
    const auto reach = [&](uint64_t /*address*/, uint64_t value) {
      const std::optional<Block> block = target_of(value);
      if (block && worlds_->insert(block->payload).second) unread.push_back(*block);
    };
    reach(0, world_.header().root);
    while (!unread.empty()) {
      const Block block = unread.back();
      unread.pop_back();
      for_each_word(world_, block.payload, block.size, reach);
    }
  }

  const WorldView& world_;
  HeapBlocks heap_;
  std::optional<std::unordered_set<uint64_t>> worlds_;
  std::unordered_map<uint64_t, uint64_t> names_;  // What stands for each block's address.
};

}  // namespace

std::vector<StaticMemory> memory_of(std::span<const Static* const> statics,
                                    const WorldView& world) {
  Digester digester(world);
  std::vector<StaticMemory> all;
  for (const Static* one : statics) all.push_back(digester.of(*one));
  return all;
}

}  // namespace tickrec::types
