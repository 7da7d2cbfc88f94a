#include "state/compare/renumbered_names.hpp"

#include <algorithm>
#include <bit>
#include <set>

namespace tickrec::types {
namespace {

bool are_flags(Both<int64_t> numbers) {
  return std::ranges::all_of(
      numbers, [](int64_t number) { return std::has_single_bit(static_cast<uint64_t>(number)); });
}

// How many places apart a list that counts, or one of flags, has these numbers.
std::vector<uint64_t> distances(Both<int64_t> numbers) {
  const auto low = static_cast<uint64_t>(std::ranges::min(numbers));
  const auto high = static_cast<uint64_t>(std::ranges::max(numbers));
  std::vector<uint64_t> found{high - low};
  if (are_flags(numbers)) found.push_back(std::countr_zero(high) - std::countr_zero(low));
  return found;
}

using Meanings = std::set<std::pair<std::string_view, int64_t>>;

Meanings meanings_of(const NamedNumbers& list) {
  Meanings meanings;
  for (const auto& [name, value] : list) meanings.emplace(name, value);
  return meanings;
}

// Those of `list` whose numbers in the `other` build have here gone to a neighbour.
void add_displaced(const NamedNumbers& list, const NamedNumbers& other, Side side,
                   std::vector<RenumberedName>& found) {
  const Meanings theirs = meanings_of(other);
  for (uint64_t i = 0; i < list.size(); ++i) {
    const auto& [name, value] = list[i];
    const auto namesake = theirs.lower_bound({name, INT64_MIN});
    if (namesake == theirs.end() || namesake->first != name || theirs.contains({name, value}))
      continue;
    Both<int64_t> numbers{namesake->second, namesake->second};
    numbers[side] = value;
    const auto has_taken_it = [&](uint64_t at) {
      return at < list.size() && list[at].value == namesake->second &&
             !theirs.contains({list[at].name, list[at].value});
    };
    if (std::ranges::any_of(distances(numbers), [&](uint64_t distance) {
          return has_taken_it(i - distance) || has_taken_it(i + distance);
        }))
      found.push_back({name, numbers});
  }
}

}  // namespace

bool RenumberedName::may_explain(Both<int64_t> values) const {
  return values == numbers ||
         (are_flags(numbers) && (values[kOriginal] & numbers[kOriginal]) != 0 &&
          (values[kPatched] & numbers[kPatched]) != 0);
}

std::vector<RenumberedName> find_renumbered_names(const Catalogue& original,
                                                  const Catalogue& patched) {
  std::vector<RenumberedName> found;
  add_displaced(patched.named_numbers(), original.named_numbers(), kPatched, found);
  // The last of a list from which one is removed leaves its number to none.
  add_displaced(original.named_numbers(), patched.named_numbers(), kOriginal, found);
  return found;
}

}  // namespace tickrec::types
