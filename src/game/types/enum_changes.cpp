#include "game/types/enum_changes.hpp"

#include <algorithm>
#include <ranges>

#include "game/types/layouts.hpp"
#include "game/types/number.hpp"
#include "game/types/refusal.hpp"
#include "game/types/type_names.hpp"

namespace tickrec::types {
namespace {

using Layout = DebugTypes::Layout;
using Member = DebugTypes::Member;

// Whether the schema turns one number of an enum into the other.
bool converts(const Match& match, uint64_t from, uint64_t to) {
  const auto bytes = [](const uint64_t& number, const Type* type) {
    return BytesView(reinterpret_cast<const char*>(&number), type->size);
  };
  return match.original->kind == TICKREC_TYPE_ENUM && match.patched->kind == TICKREC_TYPE_ENUM &&
         convert_number(*match.original, bytes(from, match.original), *match.patched) ==
             bytes(to, match.patched);
}

// The new numbers of a described enum, by the old.
std::map<int64_t, int64_t> new_numbers(const Match& match) {
  std::map<int64_t, int64_t> numbers;
  if (match.same_bytes) return numbers;
  for (const auto& [from, name] : match.original->enumerators) {
    for (const auto& [to, other] : match.patched->enumerators) {
      if (other == name && !names_a_count(name)) numbers[from] = to;
    }
  }
  return numbers;
}

// Whether keys of this type have other hashes, or another order, once they are converted.
bool upsets_keys(const Match& key, tickrec_type_kind table) {
  for (const Match::Member& member : key.members) {
    if (upsets_keys(*member.match, table)) return true;
  }
  if (table == TICKREC_TYPE_HASH_TABLE) return is_renumbered(key);
  const std::map<int64_t, int64_t> numbers = new_numbers(key);
  return !std::ranges::is_sorted(std::views::values(numbers));
}

}  // namespace

const Member* first_renumbered(const Layout& original, const Layout& patched, const Match* match) {
  for (const Member& enumerator : original.members) {
    const auto found = std::ranges::find(patched.members, enumerator.name, &Member::name);
    if (found == patched.members.end() || found->offset == enumerator.offset) continue;
    if (&enumerator == &original.members.back() && names_a_count(enumerator.name)) continue;
    if (match == nullptr || !converts(*match, enumerator.offset, found->offset)) return &enumerator;
  }
  return nullptr;
}

// A description may leave enumerators out, or be that of another class's enum of the same name.
void check_described_enum(const Pairing& pairing, const std::string& name, const Layout& original,
                          const std::set<Layout>& patched) {
  const Member* left_out = nullptr;
  for (const Match& match : pairing.matches()) {
    if (!may_describe(*match.original, name, original)) continue;
    for (const Layout& other : patched) {
      left_out = first_renumbered(original, other, &match);
      if (left_out == nullptr) return;
    }
  }
  refuse_hand_over(fmt::format("{}::{} has another number, and the schema does not describe it",
                               name, left_out->name));
}

bool stays_in_its_function(const DebugTypes& types, const std::string& name) {
  const auto holds = [&](const auto& declared) {
    return mentions(declared.type, short_name(name));
  };
  const auto has_holder = [&](const auto& named) {
    return std::ranges::any_of(named.second, [&](const Layout& layout) {
      return std::ranges::any_of(layout.members, holds);
    });
  };
  return types.local_enum_classes.contains(name) &&
         std::ranges::none_of(types.layouts, has_holder) &&
         std::ranges::none_of(types.captures, has_holder) &&
         std::ranges::none_of(std::views::values(types.globals), holds);
}

bool is_renumbered(const Match& match) {
  return std::ranges::any_of(new_numbers(match),
                             [](const auto& change) { return change.first != change.second; });
}

bool has_upset_keys(const Match& match) {
  if (!match.original->is_table()) return false;
  const Match& element = *match.element;
  const bool is_map = element.original->is_pair() && !element.members.empty();
  return upsets_keys(is_map ? *element.members.front().match : element, match.original->kind);
}

}  // namespace tickrec::types
