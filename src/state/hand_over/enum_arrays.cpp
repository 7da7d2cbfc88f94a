#include "state/hand_over/enum_arrays.hpp"

#include "base/error.hpp"
#include "base/text.hpp"
#include "state/hand_over/refusal.hpp"
#include "state/types/number.hpp"

namespace tickrec::types {
namespace {

struct Search {
  const BuildPair& builds;
  const TypedWorld& world;
  const Census& census;
  const Region& region;

  void check_order(const Match& element, uint64_t first, uint64_t length, const Type* array) const {
    const auto bytes_at = [&](uint64_t index) {
      return world.bytes(first + index * element.size(kOriginal), element.size(kOriginal));
    };
    for (const auto& [original, patched] : builds.renumbered_enums()) {
      if (!may_index(*original, length) || !may_index(*patched, length)) continue;
      // Its last enumerator counts the others in both builds, or in neither.
      if (may_index(*original, length + 1) != may_index(*patched, length + 1)) continue;
      for (uint64_t index = 0; index < length; ++index) {
        const uint64_t moved =
            renumber(*original, static_cast<int64_t>(index), *patched).value_or(index);
        if (moved >= length || bytes_at(index) == bytes_at(moved)) continue;
        refuse_hand_over(fmt::format("it renumbers {}, by which {} may be indexed",
                                     printable(original->name),
                                     printable(census.path_to(region, first, array))));
      }
    }
  }

  void check_each(const Match& element, uint64_t first, uint64_t count) const {
    if (element.original().is_number()) return;
    for (uint64_t i = 0; i < count; ++i) check(element, first + i * element.size(kOriginal));
  }

  void check(const Match& value, uint64_t address) const {
    const Type& type = value.original();
    if (type.kind == Kind::kStruct) {
      for (const Match::Member& member : value.members)
        check(*member.match, address + member.fields[kOriginal]->offset);
    } else if (type.kind == Kind::kArray && value.element != nullptr &&
               value.patched().kind == Kind::kArray) {
      if (type.length() == value.patched().length())
        check_order(*value.element, address, type.length(), &type);
      check_each(*value.element, address, type.length());
    }
  }
};

}  // namespace

void check_enum_arrays(const BuildPair& builds, const TypedWorld& world, const Census& census) {
  if (builds.renumbered_enums().empty()) return;
  for (const Region& region : census.regions()) {
    if (region.match == nullptr || !world.has(region.address)) continue;
    const Search search{builds, world, census, region};
    // A list of structs is likelier to be of that length by chance.
    if (region.match->original().is_number())
      search.check_order(*region.match, region.address, region.count, nullptr);
    search.check_each(*region.match, region.address, region.count);
  }
}

}  // namespace tickrec::types
