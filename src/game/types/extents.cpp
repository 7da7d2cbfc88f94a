#include "game/types/extents.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "game/types/elements.hpp"

namespace tickrec::types {

Extents::Extents(const WorldView& world, const Pairing& pairing, Pointers pointers)
    // Every container takes at least a word, so more visits than that mean a cycle.
    : world_(world), wanted_(pointers), visits_left_(world.world().size() / 8) {
  const uint64_t root = world.read<ingame::WorldHeader>(ingame::kWorldAddress).root;
  const uint64_t offset = root - ingame::kWorldAddress;
  const uint64_t size = world.world().size();
  if (offset < size && pairing.root().original->size <= size - offset) {
    all_.push_back({.address = root, .count = 1, .capacity = 1, .match = &pairing.root()});
  }
  for (size_t i = 0; i < all_.size(); ++i) {
    const Extent extent = all_[i];
    if (extent.match != nullptr) visit_each(*extent.match, extent.address, extent.count, i);
  }

  std::vector<const Extent*> sorted;
  sorted.reserve(all_.size());
  for (const Extent& extent : all_) sorted.push_back(&extent);
  std::ranges::stable_sort(sorted, {}, [](const Extent* extent) {
    const bool is_span =
        extent->container && extent->container->original->kind == TICKREC_TYPE_SPAN;
    return std::tuple(extent->address, ~extent->end(), is_span);
  });
  for (const Extent* extent : sorted) {
    if (distinct_.empty() || extent->address >= distinct_.back()->end())
      distinct_.push_back(extent);
  }
}

const Extent* Extents::find(uint64_t address) const {
  const auto after = std::ranges::upper_bound(distinct_, address, {}, &Extent::address);
  if (after == distinct_.begin()) return nullptr;
  const Extent* extent = *std::prev(after);
  return address < extent->end() ? extent : nullptr;
}

void Extents::visit_each(const Match& match, uint64_t first, uint64_t count, size_t extent) {
  if (!match.owns_memory && !(match.has_pointers && wanted_ == Pointers::kList)) return;
  for (uint64_t i = 0; i < count && visits_left_ > 0; ++i) {
    visit(match, first + i * match.original->size, extent);
  }
}

void Extents::visit(const Match& match, uint64_t address, size_t extent) {
  const Type& type = *match.original;
  if (type.kind == TICKREC_TYPE_POINTER) {
    --visits_left_;
    pointers_.push_back({address, &match});
  } else if (type.embeds_elements()) {
    visit_each(*match.element, address, elements_of(world_, type, address).count, extent);
  } else if (type.owns_elements()) {
    --visits_left_;
    add_elements(match, address, extent);
  }
  for (const Match::Member& member : match.members) {
    visit_each(*member.match, address + member.original->offset, 1, extent);
  }
}

void Extents::add_elements(const Match& container, uint64_t address, size_t extent) {
  Elements elements;
  try {
    elements = elements_of(world_, *container.original, address);
  } catch (const Error&) {
    return;
  }
  Extent added{elements.first, elements.count, elements.capacity, container.element, &container,
               address,        extent};
  const bool is_short_string = elements.first - address < container.original->size;
  if (elements.capacity > 0 && !is_short_string) all_.push_back(added);

  added.count = added.capacity = 1;
  for (const uint64_t element : elements.scattered) {
    if (visits_left_ == 0) return;
    --visits_left_;
    added.address = element;
    all_.push_back(added);
    ++added.first_index;
  }
}

}  // namespace tickrec::types
