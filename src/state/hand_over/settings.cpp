#include "state/hand_over/settings.hpp"

#include <algorithm>

#include "state/hand_over/refusal.hpp"
#include "state/types/address_namer.hpp"
#include "state/types/address_search.hpp"

namespace tickrec::types {
namespace {

// Whether it holds a pointer through which the game can write.
bool leads_to_state(const Type& type, std::set<const Type*>& seen) {
  if (!seen.insert(&type).second) return false;
  const bool is_to_code = type.element != nullptr && type.element->kind == Kind::kCode;
  if (type.is_pointer() && !type.points_to_const && !is_to_code) return true;
  return (type.element != nullptr && leads_to_state(*type.element, seen)) ||
         std::ranges::any_of(type.fields, [&](const Field& field) {
           return !field.name.starts_with("_vptr") && leads_to_state(*field.type, seen);
         });
}

class Settings {
 public:
  Settings(BuildPair& builds, const WorldView& original, const WorldView& patched)
      : builds_(builds), worlds_{original, patched}, blocks_(patched) {}

  std::set<const elf::Symbol*> to_replace() {
    std::vector<const elf::Symbol*> changed;
    Both<std::vector<const elf::Symbol*>> fresh_and_kept{builds_.lone_globals(kPatched), {}};
    for (const BuildPair::Global& global : builds_.globals()) {
      const bool is_replaced =
          is_setting(*global.symbols[kOriginal], global.match->original(), global.is_const) &&
          is_changed(global);
      if (is_replaced) changed.push_back(global.symbols[kOriginal]);
      fresh_and_kept[is_replaced ? 0 : 1].push_back(global.symbols[kPatched]);
    }
    check_pointers_into(changed);
    check_constructed_pointers(fresh_and_kept[0], fresh_and_kept[1]);
    return {changed.begin(), changed.end()};
  }

 private:
  using Owners = std::map<uint64_t, const elf::Symbol*>;  // By payload.

  bool is_changed(const BuildPair::Global& global) {
    const auto& [original, patched] = global.symbols;
    if (global.match->same_bytes &&
        have_equal_contents({original->address, patched->address}, original->size))
      return false;
    if (is_as_linked(worlds_[kPatched], *patched) && !is_as_linked(worlds_[kOriginal], *original) &&
        !global.match->original().is_number())
      return false;  // It needs no constructor, so it is in the world for a mutable member.
    if (global.match->original().is_number() && global.match->original().kind != Kind::kFloat) {
      refuse_hand_over(fmt::format(
          "the patch's constructors give {} another value, which may be an id that the world holds",
          display_name(*original)));
    }
    return true;
  }

  // Word for word, with all that their pointers lead to on the heap.
  bool have_equal_contents(Both<uint64_t> start, uint64_t start_size) {
    std::vector<std::pair<Both<uint64_t>, uint64_t>> pending{{start, start_size}};
    std::set<uint64_t> seen;
    while (!pending.empty()) {
      const auto [at, size] = pending.back();
      pending.pop_back();
      const uint64_t tail = size / 8 * 8;
      if (worlds_[kOriginal].bytes(at[kOriginal] + tail, size % 8) !=
          worlds_[kPatched].bytes(at[kPatched] + tail, size % 8))
        return false;
      for (uint64_t offset = 0; offset < tail; offset += 8) {
        const Both<uint64_t> words{worlds_[kOriginal].read(at[kOriginal] + offset),
                                   worlds_[kPatched].read(at[kPatched] + offset)};
        if (builds_.are_alike(words[kOriginal], words[kPatched], worlds_[kPatched])) continue;
        const auto blocks = for_both([&](Side side) { return blocks_.target_of(words[side]); });
        if (!blocks[kOriginal] || !blocks[kPatched] ||
            words[kOriginal] - blocks[kOriginal]->payload !=
                words[kPatched] - blocks[kPatched]->payload)
          return false;
        if (seen.insert(blocks[kOriginal]->payload).second)
          pending.push_back({{blocks[kOriginal]->payload, blocks[kPatched]->payload},
                             std::min(blocks[kOriginal]->size, blocks[kPatched]->size)});
      }
    }
    return true;
  }

  // The blocks that these globals lead to, each with the first global that does.
  Owners blocks_of(Side side, const std::vector<const elf::Symbol*>& globals) {
    Owners owners;
    for (const elf::Symbol* global : globals) {
      for (std::vector parts{Block{global->address, global->size}}; !parts.empty();) {
        const Block part = parts.back();
        parts.pop_back();
        for_each_word(worlds_[side], part.payload, part.size, [&](uint64_t, uint64_t value) {
          const std::optional<Block> block = blocks_.target_of(value);
          if (block && owners.emplace(block->payload, global).second) parts.push_back(*block);
        });
      }
    }
    return owners;
  }

  void check_pointers_into(const std::vector<const elf::Symbol*>& globals) {
    const Owners owners = blocks_of(kOriginal, globals);
    if (owners.empty()) return;
    const WorldView& world = worlds_[kOriginal];
    const auto owner_of = [&](uint64_t address) {
      const std::optional<Block> block = blocks_.target_of(address);
      return block && owners.contains(block->payload) ? owners.at(block->payload) : nullptr;
    };
    const BytesView bytes =
        world.bytes(ingame::kGlobalsAddress, world.header().heap_end - ingame::kGlobalsAddress);
    for_each_possible_address(bytes, [&](size_t offset) {
      const uint64_t address = ingame::kGlobalsAddress + offset;
      const elf::Symbol* owner =
          address % sizeof(uint64_t) == 0 ? owner_of(world.read(address)) : nullptr;
      if (owner == nullptr || owner_of(address) != nullptr ||
          std::ranges::count(globals, world.program().file().symbol_at(address)) > 0)
        return;
      refuse_hand_over(fmt::format("{} points into {}, which the patch changes",
                                   AddressNamer(world).locate(address).name, display_name(*owner)));
    });
  }

  // A new or changed global was constructed beside the patch's own copies of the others. If it
  // points into one of those, it would go on using a copy that the game no longer does.
  void check_constructed_pointers(const std::vector<const elf::Symbol*>& fresh,
                                  const std::vector<const elf::Symbol*>& kept) {
    const Owners users = blocks_of(kPatched, fresh);
    if (users.empty()) return;
    for (const auto& [block, owner] : blocks_of(kPatched, kept)) {
      if (!users.contains(block)) continue;
      refuse_hand_over(
          fmt::format("the world keeps its {}, but the patch's {} points into another copy of it",
                      display_name(*owner), display_name(*users.at(block))));
    }
  }

  BuildPair& builds_;
  Both<WorldView> worlds_;
  HeapBlocks blocks_;
};

}  // namespace

// A function's static is set on first use, perhaps from the world, so it is state even if const.
bool is_setting(const elf::Symbol& global, const Type& type, bool is_const) {
  std::set<const Type*> seen;
  return is_const && !is_function_static(global) && !leads_to_state(type, seen);
}

bool is_as_linked(const WorldView& world, const elf::Symbol& global) {
  const BytesView now = world.bytes(global.address, global.size);
  const BytesView linked = world.program().file().from(global.address).substr(0, global.size);
  return now.starts_with(linked) && now.find_first_not_of('\0', linked.size()) == BytesView::npos;
}

std::set<const elf::Symbol*> settings_to_replace(BuildPair& builds, const WorldView& original,
                                                 const WorldView& patched) {
  return Settings(builds, original, patched).to_replace();
}

}  // namespace tickrec::types
