#include "state/hand_over/new_field_defaults.hpp"

#include "base/error.hpp"
#include "state/hand_over/survey.hpp"
#include "state/types/elements.hpp"
#include "state/types/pools.hpp"

namespace tickrec::types {
namespace {

// Of regions and values, over all steps. That is about a second's work.
constexpr uint64_t kMostLooks = 2'000'000;
constexpr Side kOurs = kOriginal;

}  // namespace

NewFieldDefaults::NewFieldDefaults(const Program& original, const Program& patched)
    : builds_(patched, original) {
  for (const BuildPair::Change& change : builds_.changes()) {
    for (const Field& field : change.match->original().fields) {
      if (change.match->is_new(field, kOurs))
        unseen_.insert(key_of_field(change.match->original(), field));
    }
  }
}

void NewFieldDefaults::look(BytesView bytes) {
  TypedWorld world(WorldView(builds_.program(kOurs), bytes));
  const Census census = survey(builds_, world, {});
  looks_ += census.regions().size();
  for (const Region& region : census.regions()) {
    if (region.match == nullptr || region.match->same_bytes) continue;
    try {
      for (uint64_t i = 0; i < region.count; ++i)
        visit(world, *region.match, region.address + i * region.stride(), region.is_inferred);
    } catch (const Error& error) {
      if (error.cause() != Cause::kDamaged) throw;  // It was never constructed.
    }
  }
}

bool NewFieldDefaults::has_seen_enough() const { return unseen_.empty() || looks_ > kMostLooks; }

FirstValues NewFieldDefaults::first_values() const {
  FirstValues values = values_;
  for (auto& [key, value] : values) value.has_unused_zeros = with_spare_slots_.contains(key);
  return values;
}

// A slot is there before the game puts it to use, and between uses.
void NewFieldDefaults::visit(TypedWorld& world, const Match& match, uint64_t address,
                             bool is_slot) {
  const Type& type = match.original();
  if (match.same_bytes || !match.is_compatible || type.kind == Kind::kUnion) return;
  ++looks_;
  if (type.kind == Kind::kArray || type.kind == Kind::kOptional) {
    const Elements elements = elements_of(world, type, address);
    for (uint64_t i = 0; i < elements.count; ++i) {
      if (!type.is_pool || state_of_slot(world, type, address, elements.address(i)) == Slot::kValue)
        visit(world, *match.element, elements.address(i), is_slot || type.kind == Kind::kArray);
    }
    return;
  }
  const bool is_spare = is_slot && is_blank(type, world.bytes(address, type.size).data());
  for (const Field& field : type.fields) {
    if (type.kind != Kind::kStruct || !match.is_new(field, kOurs)) continue;
    const std::string key = key_of_field(type, field);
    if (is_spare) {
      with_spare_slots_.insert(key);
    } else if (!values_.contains(key)) {
      unseen_.erase(key);
      if (auto copy = portable_copy(world, *field.type, address + field.offset))
        values_[key] = {*std::move(copy)};
    }
  }
  const Field* held = type.kind == Kind::kVariant ? alternative_of(world, type, address) : nullptr;
  for (const auto& [fields, member, is_renamed] : match.members) {
    if (type.kind == Kind::kStruct || fields[kOurs] == held)
      visit(world, *member, address + fields[kOurs]->offset, is_slot);
  }
}

}  // namespace tickrec::types
