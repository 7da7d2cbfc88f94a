#include "game/types/loose_values.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "game/types/global_kinds.hpp"
#include "game/types/heap_blocks.hpp"
#include "game/types/locator.hpp"
#include "game/types/type_names.hpp"

namespace tickrec::types {
namespace {

bool embeds(const Type& outer, const Type& inner) {
  if (&outer == &inner) return true;
  if (outer.embeds_elements()) return embeds(*outer.element, inner);
  return std::ranges::any_of(outer.fields,
                             [&](const Field& field) { return embeds(*field.type, inner); });
}

// Calls visit(address) for each `wanted` within `count` values of `type`.
void for_each_embedded(const Type& wanted, const Type& type, uint64_t first, uint64_t count,
                       const auto& visit) {
  if (!embeds(type, wanted)) return;
  for (uint64_t address = first; count > 0; --count, address += type.size) {
    if (&type == &wanted) {
      visit(address);
    } else if (type.embeds_elements()) {
      for_each_embedded(wanted, *type.element, address, type.size / type.element->size, visit);
    } else {
      for (const Field& field : type.fields)
        for_each_embedded(wanted, *field.type, address + field.offset, 1, visit);
    }
  }
}

// An object that is owned as its base class is not rebuilt, but its vtable gives it away.
void check_derived_objects(const WorldView& original, const Extents& described,
                           const Pairing& pairing) {
  std::map<const elf::Symbol*, const Type*> changed;
  for (const elf::Symbol& symbol : original.program().file().symbols()) {
    const std::optional<std::string> name = class_of_vtable(symbol);
    if (!name) continue;
    for (const Match& match : pairing.matches()) {
      if (!match.same_bytes && short_name(match.original->name) == short_name(*name))
        changed[&symbol] = match.original;
    }
  }
  if (changed.empty()) return;
  const HeapBlocks blocks(original);
  for (const HeapBlocks::Block& block : blocks.all()) {
    if (!block.in_use) continue;
    const auto type =
        changed.find(original.program().file().symbol_at(original.read(block.payload)));
    if (type == changed.end()) continue;
    const Extent* extent = described.find(block.payload);
    if (extent != nullptr &&
        (extent->match == nullptr || embeds(*extent->match->original, *type->second))) {
      continue;
    }
    const Locator places(original);
    refuse_hand_over(fmt::format(
        "{} changed, and {} is one that the schema does not know as such", type->second->name,
        places.path_of_target(block.payload, nullptr).value_or(places.locate(block.payload).name)));
  }
}

}  // namespace

void check_for_loose_values(const WorldView& original, const Extents& described,
                            const TypeChanges& changes) {
  if (changes.is_control()) return;
  check_derived_objects(original, described, changes.pairing());
  if (changes.undescribed_pointers().empty()) return;
  const HeapBlocks blocks(original);
  for (const TypeChanges::UndescribedPointers& pointers : changes.undescribed_pointers()) {
    const auto check_word = [&](uint64_t, uint64_t target) {
      // It may be the end of a table.
      if (blocks.target_of(target) == nullptr || described.find(target) != nullptr ||
          described.find(target - 1) != nullptr) {
        return;
      }
      refuse_hand_over(
          fmt::format("{} changed, and {} points to one that no described container owns",
                      pointers.target->name, pointers.holder));
    };
    const auto check = [&](uint64_t owner) {
      const uint64_t address = owner + pointers.offset;
      if (!pointers.is_vector) return for_each_word(original, address, pointers.size, check_word);
      const uint64_t begin = original.read(address);
      const uint64_t end = original.read(address + sizeof begin);
      const HeapBlocks::Block* const block = blocks.target_of(begin);
      if (block != nullptr && end - begin <= block->size)
        for_each_word(original, begin, end - begin, check_word);
    };
    if (pointers.owner == nullptr) {
      check(0);
      continue;
    }
    for (const Extent* extent : described.distinct()) {
      if (extent->match == nullptr) continue;
      for_each_embedded(*pointers.owner, *extent->match->original, extent->address, extent->count,
                        check);
    }
  }
}

}  // namespace tickrec::types
