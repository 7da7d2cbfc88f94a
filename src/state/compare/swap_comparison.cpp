#include "state/compare/swap_comparison.hpp"

#include <algorithm>

#include "state/types/heap_blocks.hpp"
#include "state/types/lua_layout.hpp"

namespace tickrec::types {
namespace {

using ingame::kWorldAddress;

// With more than these, the two heaps have parted for good.
constexpr size_t kMostDifferingWords = 100'000;
constexpr uint64_t kWordBytes = 8;
constexpr Change kEverything{0, ingame::kWorldLimitAddress - kWorldAddress};

}  // namespace

SwapComparison::SwapComparison(Both<WorldView> worlds) : worlds_(worlds) {
  look_at(kEverything);
  swapped_ = differing_;
  for (const auto& [address, words] : swapped_) {
    const auto closures = for_both([&](Side side) {
      return HeapBlocks(worlds[side]).at(words[side])
                 ? worlds[side].read<lua::layout::Closure>(words[side])
                 : lua::layout::Closure();
    });
    if (closures[kOriginal].header.tag == lua::layout::kClosure &&
        closures[kPatched].header.tag == lua::layout::kClosure &&
        closures[kOriginal].code == closures[kPatched].code)
      moved_closures_.insert(words);
  }
}

bool SwapComparison::are_one(lua::Value ours, lua::Value theirs) const {
  return ours.sort == theirs.sort &&
         (ours.bits == theirs.bits || moved_closures_.contains({ours.bits, theirs.bits}));
}

void SwapComparison::look_at(Change change) {
  if (differing_.size() > kMostDifferingWords) return;
  const auto bytes = for_both([&](Side side) { return worlds_[side].world(); });
  const uint64_t begin = change.begin / kWordBytes * kWordBytes;
  const uint64_t end = std::min(
      {ingame::round_up(change.end, kWordBytes), bytes[kOriginal].size(), bytes[kPatched].size()});
  if (begin >= end) return;
  for (auto old = differing_.lower_bound(kWorldAddress + begin);
       old != differing_.end() && old->first < kWorldAddress + end;)
    old = differing_.erase(old);
  if (std::memcmp(&bytes[kOriginal][begin], &bytes[kPatched][begin], end - begin) == 0) return;
  for (uint64_t at = begin; at < end; at += kWordBytes) {
    Both<uint64_t> words{};
    for (const Side side : kSides) std::memcpy(&words[side], &bytes[side][at], kWordBytes);
    if (words[kOriginal] == words[kPatched]) continue;
    differing_[kWorldAddress + at] = words;
    if (differing_.size() > kMostDifferingWords) return;
  }
}

bool SwapComparison::are_alike(const std::optional<Changes>& changes,
                               const std::set<Both<uint64_t>>& states) {
  for (const Change& change : changes ? std::span(*changes) : std::span(&kEverything, 1))
    look_at(change);
  if (differing_.size() > kMostDifferingWords ||
      worlds_[kOriginal].world().size() != worlds_[kPatched].world().size())
    return false;

  const lua::Reader reader(worlds_[kOriginal]);
  if (!std::ranges::all_of(states, [&](auto state) { return reader.is_state(state[kOriginal]); }))
    return false;
  if (are_explained()) return true;
  survey(states);
  return are_explained();
}

void SwapComparison::survey(const std::set<Both<uint64_t>>& states) {
  threads_by_block_.clear();
  links_.clear();
  for (const Both<uint64_t>& state : states) {
    for (const lua::OwnBlock& block :
         lua::Reader(worlds_[kOriginal]).own_blocks(state[kOriginal])) {
      if (block.thread != 0) threads_by_block_[block.payload] = block.thread;
      if (block.link == 0) continue;
      if (const auto link = differing_.find(block.link); link != differing_.end())
        links_.insert(*link);
    }
  }
}

bool SwapComparison::are_explained() const {
  const lua::Reader reader(worlds_[kOriginal]);
  const auto is_among = [](const Words& known, uint64_t address, Both<uint64_t> words) {
    const auto found = known.find(address);
    return found != known.end() && found->second == words;
  };
  HeapBlocks blocks(worlds_[kPatched]);
  std::set<uint64_t> threads;
  for (const auto& [address, words] : differing_) {
    if (is_among(swapped_, address, words) || is_among(links_, address, words) ||
        moved_closures_.contains(words))
      continue;
    const std::optional<Block> block = blocks.target_of(address);
    if (!block) return false;
    if (const auto owner = threads_by_block_.find(block->payload);
        owner != threads_by_block_.end() && reader.is_state(owner->second) &&
        std::ranges::count(reader.blocks_of(owner->second), block->payload) > 0) {
      threads.insert(owner->second);
    } else if (!is_in_new_code(address, block->payload)) {
      return false;
    }
  }
  return std::ranges::all_of(
      threads, [&](uint64_t thread) { return have_alike_calls({lua::Sort::kThread, thread}); });
}

// Of what the swap has made, only the collector writes to these.
bool SwapComparison::is_in_new_code(uint64_t address, uint64_t payload) const {
  if (!swapped_.contains(payload - kWordBytes)) return false;
  using enum lua::layout::Tag;
  const auto tag = worlds_[kPatched].read<lua::layout::Header>(payload).tag;
  return tag == kPrototype || tag == kClosure || tag == kShortString || tag == kLongString ||
         (tag == kCell && address < payload + offsetof(lua::layout::Cell, place));
}

bool SwapComparison::have_alike_calls(lua::Value thread) const {
  const auto are_equal = [&](const auto& ours, const auto& theirs) {
    return std::ranges::equal(ours, theirs,
                              [&](const lua::Variable& one, const lua::Variable& other) {
                                return one.name == other.name && are_one(one.value, other.value);
                              });
  };
  const auto has_new_body = [&](lua::Value function) {
    const uint64_t prototype = lua::Reader(worlds_[kOriginal]).prototype(function);
    return worlds_[kOriginal].read<lua::layout::Prototype>(prototype).instructions !=
           worlds_[kPatched].read<lua::layout::Prototype>(prototype).instructions;
  };
  const auto frames =
      for_both([&](Side side) { return lua::Reader(worlds_[side]).frames(thread); });
  return std::ranges::equal(
      frames[kOriginal], frames[kPatched], [&](const lua::Frame& ours, const lua::Frame& theirs) {
        return are_one(ours.function, theirs.function) &&
               (ours.position == theirs.position || has_new_body(ours.function)) &&
               are_equal(ours.locals, theirs.locals) && are_equal(ours.varargs, theirs.varargs) &&
               are_equal(ours.temporaries, theirs.temporaries);
      });
}

}  // namespace tickrec::types
