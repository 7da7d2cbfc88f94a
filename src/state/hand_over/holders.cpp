#include "state/hand_over/holders.hpp"

#include "state/hand_over/refusal.hpp"

namespace tickrec::types {
namespace {

// `new T[n]` puts n before the array only if T has a destructor.
bool may_be_made_by_array_new(TypedWorld& world, const Census& census,
                              const Census::Leaf& pointer) {
  const Type& type = pointer.match->original();
  if (type.points_to_array) return true;
  if (type.kind != Kind::kPointer) return false;
  if (!is_trivial(*type.element)) return world.counted_array(type, pointer.address).has_value();
  const std::optional<Block> block = world.blocks().at(world.read(pointer.address));
  if (!block || !world.holds_several(*block, *type.element)) return false;
  const Region* region = census.leaf_at(block->payload).region;
  return region != nullptr && region->holder != nullptr &&
         region->holder->original().kind == Kind::kPointer &&
         (region->match == nullptr || is_same_type(region->match->original(), *type.element));
}

void check_pointers(BuildPair& builds, TypedWorld& world, const Census& census) {
  std::map<const Match*, bool> lead_elsewhere;
  for (const Census::Leaf& pointer : census.retyped_pointers()) {
    const Match& target = *pointer.match->element;
    const auto path = [&] {
      return census.path_to(*pointer.region, pointer.address, &pointer.match->original());
    };
    const auto [known, is_new] = lead_elsewhere.try_emplace(&target);
    if (is_new) known->second = builds.retyped_pointers().may_have_other_values(target);
    if (known->second) {
      refuse_hand_over(fmt::format("{} is declared to lead to {}, and in the patch to {}", path(),
                                   target.original().name, target.patched().name));
    }
    if (is_trivial(target.original()) != is_trivial(target.patched()) &&
        may_be_made_by_array_new(world, census, pointer)) {
      refuse_hand_over(
          fmt::format("{} has a destructor in only one build, which changes how new[] lays out {}",
                      target.original().name, path()));
    }
  }
}

// Its elements lie in the order of a heap, which another comparator would misread.
bool is_in_queue_of_other_order(const Region& region) {
  if (!region.holder->original().is_container() || region.holder->original().is_table() ||
      (region.count < 2 && region.first_index.value_or(0) == 0))
    return false;
  const Match* const queue = member_that_leads_to(region).first;
  if (queue == nullptr || !has_word(queue->original().name, "priority_queue")) return false;
  const auto orders = for_both([&](Side side) {
    const Field* const comparator = queue->types[side]->field("comp");
    const std::string name = comparator != nullptr ? comparator->type->name : "";
    return name.substr(0, name.find('<'));
  });
  return orders[kOriginal] != orders[kPatched];
}

// Nothing if its holder keeps it as before.
std::optional<std::string_view> change_of_holder(const BuildPair& builds, const Region& region) {
  const Type& holder = region.holder->original();
  if (is_in_queue_of_other_order(region)) return "the patch changes the order of its queue";
  if (holder.kind == Kind::kHashTable && !holder.keeps_hashes &&
      region.holder->patched().keeps_hashes)
    return "only the patch's table keeps a hash with each key, as it does if its hasher may throw";
  if (holder.kind != Kind::kFunction ||
      builds.types(kOriginal).is_kept_in_function(region.match->original()) ==
          builds.types(kPatched).is_kept_in_function(region.match->patched()))
    return std::nullopt;
  return region.match->same_bytes
             ? "the patch changes how its callable is copied or destroyed, and so where it is kept"
             : "the patch changes what its lambda captures";
}

}  // namespace

std::pair<const Match*, const Match::Member*> member_that_leads_to(const Region& region) {
  std::pair<const Match*, const Match::Member*> found{};
  const Match* part = region.from != nullptr ? region.from->match : nullptr;
  uint64_t offset = part != nullptr ? region.holder_address - region.from->address : 0;
  while (part != nullptr && part != region.holder && part->size(kOriginal) > 0) {
    offset %= part->size(kOriginal);
    const Kind kind = part->original().kind;
    if (kind == Kind::kArray || kind == Kind::kOptional) {
      part = part->element;
      continue;
    }
    const auto member = std::ranges::find_if(part->members, [&](const Match::Member& one) {
      return offset - one.fields[kOriginal]->offset < one.match->size(kOriginal);
    });
    if (kind != Kind::kStruct || member == part->members.end()) break;
    found = {part, &*member};
    offset -= member->fields[kOriginal]->offset;
    part = member->match;
  }
  return found;
}

bool may_be_an_array(const Region& region) {
  return region.holder != nullptr && region.match != nullptr &&
         region.holder->element == region.match &&
         (region.holder->original().kind == Kind::kPointer ||
          region.holder->original().points_to_array);
}

void check_holders(BuildPair& builds, TypedWorld& original, const Census& census) {
  check_pointers(builds, original, census);
  for (const Region& region : census.regions()) {
    if (region.holder == nullptr || region.match == nullptr) continue;
    if (const auto change = change_of_holder(builds, region)) {
      refuse_hand_over(fmt::format(
          "{} cannot be carried over: {}",
          census.path_to(*region.from, region.holder_address, &region.holder->original()),
          *change));
    }
  }
}

}  // namespace tickrec::types
