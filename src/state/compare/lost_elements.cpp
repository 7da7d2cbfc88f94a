#include <algorithm>

#include "state/compare/walk.hpp"
#include "state/types/value.hpp"

namespace tickrec::types {

// The elements that the patch has no room for are state that it loses, unless they are spare:
// zeros, or all alike. One alone must be like the element before it.
void compare_lost_elements(Walk& walk, const Match& array, uint64_t first) {
  if (walk.standing() == Standing::kConstant || array.element == nullptr) return;
  const Type& element = *array.original().element;
  const WorldView& world = walk.worlds[kOriginal];
  const auto address_of = [&](uint64_t index) { return first + index * element.size; };
  const auto bytes_of = [&](uint64_t index) {
    return world.bytes(address_of(index), element.size);
  };
  std::vector<uint64_t> lost;
  for (uint64_t i = array.new_indexes.empty() ? array.patched().length() : 0;
       i < array.original().length(); ++i) {
    if (!array.new_index(i)) lost.push_back(i);
  }
  if (lost.empty()) return;
  walk.graph.reads(first, array.size(kOriginal));
  const uint64_t spare = lost.size() == 1 && lost.back() > 0 ? lost.back() - 1 : lost.back();
  const auto is_spare = [&](uint64_t index) {
    return bytes_of(index) == bytes_of(spare) ||
           (!array.element->is_plain && Value(world, element, address_of(index)).digest() ==
                                            Value(world, element, address_of(spare)).digest());
  };
  if (std::ranges::all_of(lost, is_spare)) return;
  const auto used = std::ranges::find_if(
      lost, [&](uint64_t index) { return !is_zeroes(bytes_of(index)) && !is_spare(index); });
  const uint64_t index = used != lost.end() ? *used : lost.back();
  if (is_zeroes(bytes_of(index))) return;
  const auto may_have_shrunk_it = [&](const BuildPair::Change& change) {
    return change.match->size(kPatched) < change.match->size(kOriginal) &&
           change.match->size(kOriginal) <= array.size(kOriginal);
  };
  const Walk::Within raw(
      walk, element.is_byte() && std::ranges::any_of(walk.builds.changes(), may_have_shrunk_it)
                ? "it has no known type, and the patch shrinks a type that it may hold"
                : nullptr);
  const Walk::Within within(walk, PathPart{.index = static_cast<int64_t>(index)});
  walk.differs(address_of(index), [&] {
    return Both<std::string>{walk.text_of(kOriginal, element, address_of(index)),
                             "no such element"};
  });
}

}  // namespace tickrec::types
