#include "state/compare/unreached_comparer.hpp"

#include <algorithm>
#include <utility>

namespace tickrec::types {
namespace {

using ingame::kWorldAddress;

Side other_than(Side side) { return side == kOriginal ? kPatched : kOriginal; }

// Nothing if several values have the byte, as in a pool, or if its type was only inferred.
std::optional<Run> declared_value_at(const Walk& walk, Side side, uint64_t address) {
  std::optional<Run> found;
  bool is_sure = true;
  walk.graph.for_each_claim(side, address, 1, [&](PartGraph::Id id) {
    const Part& part = walk.graph.part(id);
    if (part.form != Part::Form::kValues || part.standing != Standing::kDeclared) {
      is_sure = false;
      return;
    }
    const Type* type = part.match->types[side];
    is_sure = is_sure && (!found || found->type == type);
    found = {type, address - (address - part.at[side]) % type->size};
  });
  return is_sure ? found : std::nullopt;
}

std::string doubt_about(const Block& block, std::string_view what) {
  return fmt::format("{} {}, and it may be state that an offset or a scrambled pointer leads to",
                     describe_unreached(block), what);
}

}  // namespace

UnreachedComparer::UnreachedComparer(Walk& walk, bool has_side_memory)
    : walk_(walk), has_side_memory_(has_side_memory), reachability_(for_both([&](Side side) {
        return Reachability(
            walk.worlds[side],
            [&walk, side](uint64_t address, uint64_t size) {
              return walk.graph.covers(side, address, size);
            },
            [&walk, side](uint64_t address) { return declared_value_at(walk, side, address); });
      })) {}

std::optional<std::string> UnreachedComparer::compare(const std::optional<Changes>& changes) {
  if (walk_.builds.program(kOriginal).definition().owns_its_memory) return std::nullopt;
  const bool is_whole = !std::exchange(is_up_to_date_, true) || !changes;
  for (const Side side : kSides) {
    if (is_whole) {
      reachability_[side].note_everything([&](uint64_t page) { return is_followed(side, page); });
      continue;
    }
    for (const auto& [begin, end] : *changes)
      reachability_[side].note_change(kWorldAddress + begin, kWorldAddress + end);
  }
  const Changes everything{{0, ingame::kWorldLimitAddress - kWorldAddress}};
  for (const Side side : kSides) {
    if (auto doubt = look_again(side, is_whole ? everything : *changes)) return doubt;
  }
  const Blocks blocks = for_both([&](Side side) {
    return new_among(
        side, is_whole ? walk_.worlds[side].blocks().all() : blocks_at_stake(side, *changes));
  });
  return meet(blocks);
}

// The walk tries every word of bytes, and every wide integer, for a pointer.
bool UnreachedComparer::is_followed(Side side, uint64_t page) const {
  bool found = false;
  walk_.graph.for_each_claim(side, page, 1, [&](PartGraph::Id id) {
    const Part& part = walk_.graph.part(id);
    found = found || part.form == Part::Form::kBytes ||
            (part.form == Part::Form::kValues && part.match->is_plain);
  });
  return found;
}

// Those that are written, and those that the walk no longer comes to.
std::vector<Block> UnreachedComparer::blocks_at_stake(Side side, const Changes& changes) {
  std::vector<Block> blocks;
  HeapBlocks& heap = walk_.worlds[side].blocks();
  const BytesView world = walk_.worlds[side].world();
  for (const auto& [begin, end] : changes) {
    if (!blocks.empty() && kWorldAddress + end <= blocks.back().end()) continue;
    // The change may be the other world's. Free memory is zeros, and its header may be far away.
    const uint64_t first = world.substr(0, end).find_first_not_of('\0', begin);
    if (first != BytesView::npos)
      heap.add_overlapping(kWorldAddress + first, kWorldAddress + end, blocks);
  }
  for (const PartGraph::Id id : walk_.graph.dropped()) {
    if (const auto block = heap.target_of(walk_.graph.part(id).at[side])) blocks.push_back(*block);
  }
  return blocks;
}

// The unreached ones that are not known yet, and any such that those point to, in order.
std::vector<Block> UnreachedComparer::new_among(Side side, std::vector<Block> blocks) {
  std::map<uint64_t, Block> found;
  TypedWorld& world = walk_.worlds[side];
  while (!blocks.empty()) {
    const Block block = blocks.back();
    blocks.pop_back();
    if (reachability_[side].is_reached(block) || known_[side].contains(block.end()) ||
        !found.emplace(block.payload, block).second)
      continue;
    for_each_word(world, block.payload, block.size, [&](uint64_t /*at*/, uint64_t word) {
      if (const auto target = world.has(word) ? world.blocks().target_of(word) : std::nullopt)
        blocks.push_back(*target);
    });
  }
  for (const auto& [payload, block] : found) blocks.push_back(block);
  return blocks;
}

std::optional<std::string> UnreachedComparer::look_again(Side side, const Changes& changes) {
  uint64_t done = 0;
  for (const auto& [begin, end] : changes) {
    for (;;) {
      const auto next = known_[side].upper_bound(std::max(done, kWorldAddress + begin));
      if (next == known_[side].end() || next->second.block.header() >= kWorldAddress + end) break;
      done = next->first;
      if (auto doubt = look_again(side, Unreached(next->second))) return doubt;
    }
  }
  return std::nullopt;
}

std::optional<std::string> UnreachedComparer::look_again(Side side, const Unreached& known) {
  const auto& [block, partner, hash] = known;
  const Side other = other_than(side);
  const auto is_unreached = [&](Side its, const Block& one) {
    return is_in_use(its, one) && !reachability_[its].is_reached(one);
  };
  if (!is_unreached(side, block) && !(partner && is_unreached(other, *partner))) {
    known_[side].erase(block.end());
    if (partner) known_[other].erase(partner->end());
    return std::nullopt;
  }
  if (!partner) {
    if (side == kPatched && has_side_memory_) return std::nullopt;
    if (hash == std::hash<BytesView>()(bytes_of(side, block))) return std::nullopt;
    return doubt_about(block, "is written in only one world");
  }
  if (!is_in_use(side, block) || !is_in_use(other, *partner))
    return doubt_about(block, "is freed in only one world");
  if (are_alike(side == kOriginal ? Both<Block>{block, *partner} : Both<Block>{*partner, block}))
    return std::nullopt;
  return doubt_about(block, "differs");
}

// Pairs blocks that are new to this, in the order of their addresses.
std::optional<std::string> UnreachedComparer::meet(Blocks blocks) {
  std::vector<Both<Block>> pairs;
  const auto pair_up = [&](const auto& belong_together) {
    Blocks rest;
    auto next = blocks[kPatched].begin();
    for (const Block& ours : blocks[kOriginal]) {
      const auto theirs = belong_together(ours, next);
      if (theirs == blocks[kPatched].end()) {
        rest[kOriginal].push_back(ours);
        continue;
      }
      pairs.push_back({ours, *theirs});
      rest[kPatched].insert(rest[kPatched].end(), next, theirs);
      next = theirs + 1;
    }
    rest[kPatched].insert(rest[kPatched].end(), next, blocks[kPatched].end());
    blocks = std::move(rest);
  };
  // A lone block that happens to be alike must not stand in for one that differs.
  if (!std::ranges::equal(blocks[kOriginal], blocks[kPatched],
                          [&](Block ours, Block theirs) { return are_alike({ours, theirs}); })) {
    pair_up([&](const Block& ours, auto next) {
      const auto end = blocks[kPatched].end();
      next = std::ranges::lower_bound(next, end, ours.payload, {}, &Block::payload);
      return next != end && next->payload == ours.payload && next->size == ours.size ? next : end;
    });
  }
  pair_up([&](const Block& ours, auto next) {
    return std::find_if(next, blocks[kPatched].end(),
                        [&](const Block& theirs) { return are_alike({ours, theirs}); });
  });

  for (const Side side : kSides) {
    for (const Both<Block>& pair : pairs)
      known_[side][pair[side].end()] = {pair[side], pair[other_than(side)]};
    for (const Block& lone : blocks[side]) note_lone(side, lone);
  }
  for (const Both<Block>& pair : pairs) {
    if (!are_alike(pair)) return doubt_about(pair[kOriginal], "differs");
  }
  // Free space that the runtime has sealed is a block of zeros, of any size.
  for (const Block& ours : blocks[kOriginal]) {
    for (const Block& theirs : blocks[kPatched]) {
      if (ours.size == theirs.size ||
          (!is_zeroes(bytes_of(kOriginal, ours)) && !is_zeroes(bytes_of(kPatched, theirs))))
        return doubt_about(ours, "differs");
    }
  }
  return std::nullopt;
}

void UnreachedComparer::note_lone(Side side, const Block& block) {
  known_[side][block.end()] = {block, {}, std::hash<BytesView>()(bytes_of(side, block))};
}

bool UnreachedComparer::are_alike(Both<Block> blocks) {
  const uint64_t size = std::min(blocks[kOriginal].size, blocks[kPatched].size);
  for (const Side side : kSides) {
    if (!blocks[side].is_for(size) || !is_zeroes(bytes_of(side, blocks[side]).substr(size)))
      return false;
  }
  const Both<uint64_t> at{blocks[kOriginal].payload, blocks[kPatched].payload};
  if (are_plainly_equal(walk_, at, size)) return true;
  const uint64_t heap_begin = walk_.worlds[kOriginal].header().heap_begin;
  for (uint64_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const auto words =
        for_both([&](Side side) { return walk_.worlds[side].read(at[side] + offset); });
    const bool is_alike =
        words[kOriginal] >= heap_begin && walk_.worlds[kOriginal].has(words[kOriginal])
            ? lead_to_one_place(words)
            : walk_.builds.are_alike(words[kOriginal], words[kPatched], walk_.worlds[kPatched]);
    if (!is_alike) return false;
  }
  return true;
}

// As far as the walk, or an earlier pairing, can tell. What they lead to is compared for itself.
bool UnreachedComparer::lead_to_one_place(Both<uint64_t> pointers) {
  const auto targets =
      for_both([&](Side side) { return walk_.worlds[side].blocks().target_of(pointers[side]); });
  if (!targets[kOriginal] || !targets[kPatched])
    return pointers[kOriginal] == pointers[kPatched] || (!targets[kOriginal] && !targets[kPatched]);
  if (pointers[kOriginal] - targets[kOriginal]->payload !=
      pointers[kPatched] - targets[kPatched]->payload)
    return false;
  const auto known = known_[kOriginal].find(targets[kOriginal]->end());
  if (known != known_[kOriginal].end() && known->second.partner)
    return known->second.partner->payload == targets[kPatched]->payload;
  bool is_claimed = false;
  bool agrees = false;
  walk_.graph.for_each_claim(kOriginal, pointers[kOriginal], 1, [&](PartGraph::Id id) {
    is_claimed = true;
    agrees = agrees || walk_.graph.part(id).at[kPatched] - targets[kPatched]->payload <
                           targets[kPatched]->size;
  });
  return agrees || !is_claimed;
}

bool UnreachedComparer::is_in_use(Side side, const Block& block) {
  const std::optional<Block> now = walk_.worlds[side].blocks().at(block.payload);
  return now && now->size == block.size;
}

BytesView UnreachedComparer::bytes_of(Side side, const Block& block) const {
  return walk_.worlds[side].bytes(block.payload, block.size);
}

}  // namespace tickrec::types
