#include "state/hand_over/new_field_defaults.hpp"

#include "base/error.hpp"
#include "base/limits.hpp"
#include "state/hand_over/holders.hpp"
#include "state/hand_over/survey.hpp"
#include "state/types/elements.hpp"
#include "state/types/pools.hpp"

namespace tickrec::types {
namespace {

// Of regions and values, over all steps. That is about a second's work.
constexpr uint64_t kMostLooks = 2'000'000;
// They must all fit into one order to the process that converts.
constexpr uint64_t kMostBytes = limits::kMessageBytes / 2, kBytesPerEntry = 16;
constexpr Side kOurs = kOriginal, kRecorded = kPatched;

bool is_longer(const Match& match) {
  return match.is_compatible && match.original().kind == Kind::kArray &&
         !match.original().is_pool &&
         match.types[kOurs]->length() > match.types[kRecorded]->length();
}

}  // namespace

NewFieldDefaults::NewFieldDefaults(const Program& original, const Program& patched)
    : builds_(patched, original) {
  for (const BuildPair::Change& change : builds_.changes()) {
    for (const Field& field : change.match->original().fields) {
      if (change.match->is_new(field, kOurs))
        unseen_.insert(key_of_field(change.match->original(), field));
    }
    for (const Match::Member& member : change.match->members) {
      if (is_longer(*member.match))
        unseen_.insert(key_of_field(change.match->original(), *member.fields[kOurs]));
    }
  }
}

void NewFieldDefaults::look(BytesView bytes) {
  TypedWorld world(WorldView(builds_.program(kOurs), bytes));
  const Census census = survey(builds_, world, {});
  looks_ += census.regions().size();
  for (const Region& region : census.regions()) {
    if (region.match == nullptr || region.match->same_bytes) continue;
    if (may_be_an_array(region)) note_block(world, region);
    try {
      for (uint64_t i = 0; i < region.count; ++i)
        visit(world, *region.match, region.address + i * region.stride(), region.is_inferred, "");
    } catch (const Error& error) {
      if (error.cause() != Cause::kDamaged) throw;  // It was never constructed.
    }
  }
}

void NewFieldDefaults::look_at_played(BytesView world) {
  played_.emplace();
  look(world);
  auto played = *std::exchange(played_, std::nullopt);
  for (auto& [key, seen] : played) note(key, std::move(seen));
}

void NewFieldDefaults::look_for_unused(BytesView world) {
  played_.emplace();
  look(world);
  played_.reset();
}

bool NewFieldDefaults::has_used_up() const {
  return std::ranges::any_of(used_up_, [](const auto& one) { return one.second.has_value(); });
}

bool NewFieldDefaults::has_seen_enough() const { return unseen_.empty() || looks_ > kMostLooks; }

FirstValues NewFieldDefaults::first_values() const {
  FirstValues values;
  for (const auto& [field, first] : values_) {
    const auto used = used_up_.find(field);
    const FirstValues& entries = used != used_up_.end() && used->second ? *used->second : first;
    values.insert(entries.begin(), entries.end());
  }
  for (auto& [key, value] : values) value.has_unused_zeros = with_spare_slots_.contains(key);
  for (const auto* lengths : {&lengths_, &rooms_}) {
    for (const auto& [key, length] : *lengths)
      values.try_emplace(key, FirstValue{fmt::to_string(length)});
  }
  return values;
}

void NewFieldDefaults::note_use(const std::string& key, std::optional<FirstValues> if_used_up) {
  const auto [known, is_new] = used_up_.try_emplace(key, if_used_up);
  if (!if_used_up) known->second.reset();
}

bool NewFieldDefaults::wants(const std::string& key) const {
  if (values_.contains(key)) return false;
  return !played_ || !played_->contains(key) || !played_->at(key).empty();
}

void NewFieldDefaults::note(const std::string& key, FirstValues seen) {
  if (played_) {
    const auto [known, is_new] = played_->try_emplace(key, seen);
    if (known->second != seen) known->second.clear();
    return;
  }
  unseen_.erase(key);
  if (seen.empty()) return;
  uint64_t bytes = 0;
  for (const auto& [name, value] : seen) bytes += name.size() + value.bytes.size() + kBytesPerEntry;
  if (bytes_ + bytes > kMostBytes) seen.clear();
  bytes_ += seen.empty() ? 0 : bytes;
  values_[key] = std::move(seen);
}

// A short array that ends in zeros looks like one value, and a few bytes to spare.
void NewFieldDefaults::note_block(TypedWorld& world, const Region& region) {
  const std::optional<Block> block = world.blocks().at(region.address);
  if (!block || region.stride() == 0) return;
  const std::string key = key_of_block(region, kOurs);
  if (region.is_inferred) {
    lengths_[key] = std::max(lengths_[key], region.count);
  } else {
    const uint64_t room = block->size / region.stride();
    uint64_t& least = rooms_.try_emplace(key, room).first->second;
    least = std::min(least, room);
  }
}

void NewFieldDefaults::note_new_elements(TypedWorld& world, const Match& array, uint64_t address,
                                         const std::string& key) {
  const Type& element = *array.original().element;
  FirstValues seen;
  const uint64_t first = array.new_indexes.empty() ? array.types[kRecorded]->length() : 0;
  for (uint64_t i = first; i < array.original().length(); ++i) {
    Bytes copy = portable_copy(world, element, address + i * element.size).value_or(Bytes());
    if (seen.empty() || seen.rbegin()->second.bytes != copy)
      seen[key_of_element(key, i)] = {std::move(copy)};
  }
  looks_ += array.original().length();
  note(key, std::move(seen));
}

// A slot is there before the game puts it to use, and between uses.
void NewFieldDefaults::visit(TypedWorld& world, const Match& match, uint64_t address, bool is_slot,
                             const std::string& holder) {
  const Type& type = match.original();
  if (match.same_bytes || !match.is_compatible || type.kind == Kind::kUnion) return;
  ++looks_;
  if (type.kind == Kind::kArray || type.kind == Kind::kOptional) {
    const std::string key = key_of_array(holder, type);
    if (is_longer(match) && wants(key) &&
        !(is_slot && is_blank(type, world.bytes(address, type.size).data())))
      note_new_elements(world, match, address, key);
    if (played_ && is_longer(match) && match.new_indexes.empty() && values_.contains(key)) {
      const uint64_t old = match.types[kRecorded]->length() * type.element->size;
      const bool is_cleared = is_zeroes(world.bytes(address + old, type.size - old));
      note_use(key, is_cleared ? std::optional(FirstValues()) : std::nullopt);
    }
    const Elements elements = elements_of(world, type, address);
    const std::string inner = type.kind == Kind::kArray ? key + "[]" : key;
    for (uint64_t i = 0; i < elements.count; ++i) {
      if (!type.is_pool || state_of_slot(world, type, address, elements.address(i)) == Slot::kValue)
        visit(world, *match.element, elements.address(i), is_slot || type.kind == Kind::kArray,
              inner);
    }
    return;
  }
  const bool is_spare = is_slot && is_blank(type, world.bytes(address, type.size).data());
  for (const Field& field : type.fields) {
    if (type.kind != Kind::kStruct || !match.is_new(field, kOurs)) continue;
    const std::string name = key_of_field(type, field);
    if (is_spare) {
      with_spare_slots_.insert(name);
    } else if (wants(name)) {
      const auto copy = portable_copy(world, *field.type, address + field.offset);
      note(name, copy ? FirstValues{{name, {*copy}}} : FirstValues());
    } else if (played_ && field.type->is_container()) {
      const uint64_t place = address + field.offset;
      const auto copy = elements_of(world, *field.type, place).count == 0
                            ? portable_copy(world, *field.type, place)
                            : std::nullopt;
      note_use(name, copy ? std::optional(FirstValues{{name, {*copy}}}) : std::nullopt);
    }
  }
  const Field* held = type.kind == Kind::kVariant ? alternative_of(world, type, address) : nullptr;
  for (const auto& [fields, member, is_renamed] : match.members) {
    if (!member->same_bytes && (type.kind == Kind::kStruct || fields[kOurs] == held))
      visit(world, *member, address + fields[kOurs]->offset, is_slot,
            key_of_field(type, *fields[kOurs]));
  }
}

}  // namespace tickrec::types
