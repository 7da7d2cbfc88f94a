#include "state/hand_over/numbering.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "state/types/number.hpp"

namespace tickrec::types {
namespace {

// Of a list with room to spare.
constexpr uint64_t kMostSpareElements = 1024;

std::optional<Numbering> bits_of(Numbering numbering) {
  uint64_t used = 0;
  for (Type& type : numbering.enums) {
    std::erase_if(type.enumerators, [](const auto& one) { return one.second < 0; });
    for (auto& [name, value] : type.enumerators) {
      if (value >= 63) return std::nullopt;
      used |= value = int64_t{1} << value;
    }
  }
  // Without a name for each low bit, it is likelier to be of flags itself.
  if (!std::has_single_bit((used | 1) + 1)) return std::nullopt;
  numbering.name = "the bits of " + numbering.name;
  numbering.is_enum = false;
  return numbering;
}

}  // namespace

std::optional<int64_t> Numbering::moved(int64_t value) const {
  return renumber(enums[kOriginal], value, enums[kPatched]);
}

// Its last enumerator counts the others in both builds, or in neither.
bool Numbering::may_index(Both<uint64_t> lengths) const {
  const auto fits = [&](Side side, uint64_t more) {
    return types::may_index(enums[side], lengths[side] + more);
  };
  return is_enum && fits(kOriginal, 0) && fits(kPatched, 0) &&
         fits(kOriginal, 1) == fits(kPatched, 1);
}

std::vector<uint64_t> Numbering::places_in(Both<uint64_t> lengths) const {
  if (!is_enum || lengths[kOriginal] > enums[kOriginal].enumerators.size() + kMostSpareElements)
    return {};
  const bool is_exact = may_index(lengths);
  for (const Side side : kSides) {
    const auto is_beyond = [&](const auto& one) {
      return std::cmp_greater(one.second, lengths[side]);
    };
    if (std::ranges::any_of(enums[side].enumerators, is_beyond)) return {};
  }
  const uint64_t none = lengths[kPatched];
  std::vector<uint64_t> places(lengths[kOriginal], none);
  std::vector<bool> is_taken(lengths[kPatched]);
  for (const auto& enumerator : enums[kOriginal].enumerators) {
    const auto index = static_cast<uint64_t>(enumerator.second);
    if (index >= places.size() || places[index] != none) continue;
    const auto place = static_cast<uint64_t>(moved(enumerator.second).value_or(-1));
    if (place == none && !is_exact) continue;  // It counts the others.
    if (place >= none || is_taken[place]) return {};
    places[index] = place;
    is_taken[place] = true;
  }
  uint64_t next = 0;
  for (uint64_t& place : places) {
    if (place != none) continue;
    while (next < none && is_taken[next]) ++next;
    if (next == none) return {};
    place = next++;
  }
  return places;
}

std::vector<Numbering> numberings_of(const BuildPair& builds) {
  std::vector<Numbering> numberings;
  for (const auto& [before, after] : builds.renumbered_enums()) {
    numberings.push_back(
        {{*before, *after},
         before->name.empty() ? "the enum of " + before->enumerators.front().first : before->name});
  }
  const size_t enums = numberings.size();
  for (const bool are_flags : {true, false}) {
    Numbering list{.enums = {Type{.kind = Kind::kEnum}, Type{.kind = Kind::kEnum}},
                   .is_enum = false};
    for (const auto& [name, numbers] : builds.renumbered_names()) {
      if (are_flags && !std::has_single_bit(static_cast<uint64_t>(numbers[kOriginal]))) continue;
      if (list.name.empty()) list.name = "the list of " + name;
      for (const Side side : kSides) list.enums[side].enumerators.emplace_back(name, numbers[side]);
    }
    if (!list.name.empty()) numberings.push_back(std::move(list));
  }
  for (size_t i = 0; i < enums; ++i) {
    if (auto bits = bits_of(numberings[i])) numberings.push_back(*std::move(bits));
  }
  return numberings;
}

}  // namespace tickrec::types
