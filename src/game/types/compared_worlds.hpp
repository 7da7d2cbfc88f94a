#pragma once

#include <algorithm>
#include <optional>

#include "game/types/comparison.hpp"
#include "game/types/locator.hpp"
#include "game/types/relocation.hpp"

namespace tickrec::types {

// What both halves of a Comparison work on, for the length of one call.
class ComparedWorlds {
 public:
  // Without `changes`, which are in order and apart, every byte counts as changed.
  ComparedWorlds(const WorldView& original, const WorldView& patched, Relocation& relocation,
                 std::optional<Changes> changes)
      : original(original),
        patched(patched),
        relocation(relocation),
        changed_(std::move(changes)) {}

  const WorldView& original;
  const WorldView& patched;
  Relocation& relocation;
  bool are_copies = false;  // They have the same bytes, but for the changes.

  // Each walks its world when it is first asked for, which equal worlds never need.
  const Locator& original_places() { return places(original_places_, original); }
  const Locator& patched_places() { return places(patched_places_, patched); }

  // Calls visit(offset, length) for the parts of a range that may have changed, in order.
  template <typename Visit>
  void for_each_changed(uint64_t address, uint64_t size, const Visit& visit) const {
    if (!changed_) return visit(0, size);
    if (address < ingame::kWorldAddress) return;
    const uint64_t begin = address - ingame::kWorldAddress;
    for (auto change = std::ranges::upper_bound(*changed_, begin, {}, &Change::end);
         change != changed_->end() && change->begin < begin + size; ++change) {
      const uint64_t from = std::max(begin, change->begin);
      visit(from - begin, std::min(begin + size, change->end) - from);
    }
  }

 private:
  static const Locator& places(std::optional<Locator>& locator, const WorldView& world) {
    return locator ? *locator : locator.emplace(world);
  }

  std::optional<Changes> changed_;
  std::optional<Locator> original_places_;
  std::optional<Locator> patched_places_;
};

}  // namespace tickrec::types
