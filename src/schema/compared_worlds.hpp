#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "schema/locator.hpp"
#include "schema/relocation.hpp"

namespace tickrec::schema {

// What both halves of a Comparison work on, for the length of one call.
class ComparedWorlds {
 public:
  // Without `changed_pages`, which is ordered, every page counts as changed.
  ComparedWorlds(const WorldView& original, const WorldView& patched, Relocation& relocation,
                 std::optional<std::span<const uint32_t>> changed_pages)
      : original(original), patched(patched), relocation(relocation), changed_(changed_pages) {}

  const WorldView& original;
  const WorldView& patched;
  Relocation& relocation;
  bool are_copies = false;  // They have the same bytes, but for the changed pages.

  // Each walks its world when it is first asked for, which equal worlds never need.
  const Locator& original_places() { return places(original_places_, original); }
  const Locator& patched_places() { return places(patched_places_, patched); }

  // Calls visit(offset, length) for the parts of a range that may have changed, in order.
  template <typename Visit>
  void for_each_changed(uint64_t address, uint64_t size, const Visit& visit) const {
    if (!changed_) return visit(0, size);
    if (address < ingame::kWorldAddress) return;
    const uint64_t begin = address - ingame::kWorldAddress;
    for (auto page = std::ranges::lower_bound(*changed_, begin / ingame::kPageBytes);
         page != changed_->end() && *page * ingame::kPageBytes < begin + size; ++page) {
      const uint64_t from = std::max(begin, *page * ingame::kPageBytes);
      visit(from - begin, std::min(begin + size, (*page + 1) * ingame::kPageBytes) - from);
    }
  }

 private:
  static const Locator& places(std::optional<Locator>& locator, const WorldView& world) {
    return locator ? *locator : locator.emplace(world);
  }

  std::optional<std::span<const uint32_t>> changed_;
  std::optional<Locator> original_places_;
  std::optional<Locator> patched_places_;
};

}  // namespace tickrec::schema
