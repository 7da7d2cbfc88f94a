#include "state/hand_over/table_order.hpp"

#include <algorithm>

#include "state/compare/code_comparer.hpp"
#include "state/hand_over/refusal.hpp"
#include "state/types/orderings.hpp"

namespace tickrec::types {

void check_table_order(BuildPair& builds, const Census& census,
                       const std::set<const elf::Symbol*>& replaced) {
  const elf::File& library = builds.program(kOriginal).file();
  std::optional<DebugIndex> index;
  std::set<uint64_t> checked;
  for (const Region& region : census.regions()) {
    const Type* table = region.holder != nullptr ? &region.holder->original() : nullptr;
    if (table == nullptr || table->own_ordering == 0 || !checked.insert(table->own_ordering).second)
      continue;
    if (library.bytes() == builds.program(kPatched).file().bytes()) return;
    if (!index) index.emplace(library);
    const auto is_unchanged = [&](const CodeRanges& ranges) {
      return is_code_unchanged(builds, ranges, replaced);
    };
    if (has_copy_of_ordering(*index, *table, is_unchanged)) continue;
    refuse_hand_over(
        fmt::format("the patch may change the code that orders or hashes the keys of {}",
                    census.path_to(*region.from, region.holder_address, table)));
  }
}

}  // namespace tickrec::types
