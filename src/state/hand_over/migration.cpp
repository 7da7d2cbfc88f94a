#include "state/hand_over/migration.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "game/runtime/exchange.hpp"
#include "state/hand_over/refusal.hpp"
#include "state/hand_over/repacking.hpp"
#include "state/types/elements.hpp"
#include "state/types/number.hpp"

namespace tickrec::types {
namespace {

using ingame::round_up;

// A hash table's node may keep the element's hash after it.
constexpr uint64_t kNodeTrailerBytes = 8;
// make_shared puts a pointer to a vtable and two counts before its object.
constexpr uint64_t kSharedCountsBytes = 16;
// Allowed for what a default constructor allocates.
constexpr uint64_t kBytesPerConstruction = 512;
// A block's header, and what rounding and alignment may add.
constexpr uint64_t kBytesPerBlock = 64;

char* at(uint64_t address) { return reinterpret_cast<char*>(address); }

Kind holder_kind(const Region& region) {
  return region.holder != nullptr ? region.holder->original().kind : Kind::kOpaque;
}

uint64_t trailer_bytes(const Region& region) {
  return holder_kind(region) == Kind::kHashTable ? kNodeTrailerBytes : 0;
}

bool is_root(const Region& region) { return region.from == nullptr; }

bool keeps_key(const WorldView& world, const Match& key, uint64_t address) {
  if (key.same_bytes || key.must_move || key.original().kind != Kind::kEnum ||
      key.patched().kind != Kind::kEnum)
    return key.same_bytes;
  const int64_t number = integer_of(key.original(), world.bytes(address, key.size(kOriginal)));
  return renumber(key.original(), number, key.patched()) == number;
}

}  // namespace

Migration::Migration(TypedWorld& original, const Census& census, const FirstValues& first_values)
    : original_(original), census_(census), first_values_(first_values) {
  for (const Census::Leaf& container : census.packed_containers()) {
    if (container.match->element->same_bytes) continue;
    if (container.match->original().kind != container.match->patched().kind) continue;
    containers_.emplace(container.address, container);
  }
  for (const Region& region : census.regions()) {
    if (region.match != nullptr && region.global == nullptr) plan(region);
  }
  std::ranges::sort(moves_, {}, &Move::from);
  const auto overlap = std::ranges::adjacent_find(
      moves_, [](const Move& one, const Move& next) { return next.from < one.region->end(); });
  if (overlap != moves_.end())
    refuse(*overlap->region, "its memory is also that of a value of another type");
}

void Migration::refuse(const Region& region, std::string_view reason) const {
  refuse_hand_over(fmt::format("{} cannot be carried over: {}",
                               census_.path_to(region, region.address, &region.match->original()),
                               reason));
}

void Migration::plan(const Region& region) {
  const Match& match = *region.match;
  if (region.holder != nullptr && region.holder->original().is_table()) {
    const bool is_of_pairs =
        &region.holder->original().key() != &match.original() && !match.members.empty();
    if (!keeps_key(original_, is_of_pairs ? *match.members.front().match : match, region.address))
      refuse(region, "the patch changes the keys of its table");
    if (region.holder->original().ordering != region.holder->patched().ordering)
      refuse(region, "the patch changes the order of its table");
  }
  if (region.header_bytes() > 0 && region.holder->patched().kind == holder_kind(region) &&
      region.header_bytes() != node_header_bytes(region.holder->patched()))
    refuse(region, "the patch changes its alignment");
  if (match.same_bytes) return;
  if (original_.program().definition().owns_its_memory) {
    if (!is_root(region))
      refuse(region, "the patch changes its type, and it is not the saved struct");
    return moves_.push_back({&region, region.address, region.address, region.address});
  }
  if (region.address < original_.header().heap_begin)
    refuse(region, "the patch changes its type, and it is kept in a global of another");
  const bool is_in_function =
      holder_kind(region) == Kind::kFunction && region.address == region.holder_address;
  if (holder_kind(region) == Kind::kDeque || holder_kind(region) == Kind::kFlatTable) {
    if (!containers_.contains(region.holder_address))
      refuse(region, "the patch changes its container");
    if (keeps_its_blocks(*region.holder))
      return moves_.push_back({&region, region.address, region.address, region.address});
    return moves_.push_back({.region = &region, .from = region.address, .is_repacked = true});
  }
  if (!match.must_move && census_.leaf_at(region.address).region == &region && !is_in_function) {
    return moves_.push_back({.region = &region,
                             .from = region.address,
                             .to = region.address,
                             .to_first = region.address,
                             .length = std::min(known_length(region), region.count)});
  }
  if (is_in_function) refuse(region, "the patch changes what its lambda captures");
  moves_.push_back({.region = &region,
                    .from = region.address - header_bytes_of(region),
                    .has_new_block = true,
                    .length = known_length(region)});
}

uint64_t Migration::known_length(const Region& region) {
  const uint64_t length = length_of_block(first_values_, region);
  const std::optional<Block> block =
      length > 1 ? original_.blocks().at(region.address) : std::nullopt;
  return block && region.stride() > 0 ? std::min(length, block->size / region.stride()) : 0;
}

// Refuses unless the region has its block to itself.
uint64_t Migration::header_bytes_of(const Region& region) {
  const std::optional<Block> block = original_.blocks().target_of(region.address);
  uint64_t header = region.header_bytes();
  if (block && header == 0 && region.address - block->payload == kSharedCountsBytes &&
      region.count == 1) {
    const elf::Symbol* vtable =
        original_.program().file().symbol_at(original_.read(block->payload));
    if (vtable != nullptr && vtable->name.starts_with("_ZTVSt23_Sp_counted_ptr_inplace"))
      header = kSharedCountsBytes;
  }
  const uint64_t used =
      round_up(region.end(), trailer_bytes(region) > 0 ? 8 : 1) + trailer_bytes(region);
  if (!block || block->payload != region.address - header ||
      flexible_array_of(region.match->original()) != nullptr ||
      !block->is_for(std::min(used, block->end()) - block->payload) ||
      (used < block->end() && !is_zeroes(original_.bytes(used, block->end() - used)))) {
    refuse(region, "the patch changes its size, and its block holds other things too");
  }
  if (region.match->patched().alignment >
          std::max(region.match->original().alignment, sizeof(uint64_t)) &&
      header > 0)
    refuse(region, "the patch changes its alignment");
  return header;
}

uint64_t Migration::spare_bytes() const {
  std::map<const Match*, uint64_t> counts;
  for (const Region& region : census_.regions()) {
    if (region.match != nullptr) counts[region.match] += region.count;
  }
  uint64_t bytes = 0;
  for (const auto& [match, count] : counts) bytes += count * heap_bytes_for(first_values_, *match);
  if (is_empty() && bytes == 0) return 0;
  // Twice the new tables, so that each still has room to grow.
  bytes += ingame::kWorldGrainBytes;
  for (const auto& [address, container] : containers_)
    bytes += 2 * bytes_to_repack(original_, container);
  for (const Move& move : moves_) {
    const Type& type = move.region->match->patched();
    bytes += 2 * (std::max(move.region->capacity, move.length) * type.size + type.alignment +
                  kBytesPerBlock);
    if (move.region->match->has_new_fields && !is_trivial(type))
      bytes += move.region->count * kBytesPerConstruction;
  }
  return round_up(bytes, ingame::kWorldGrainBytes);
}

void Migration::allocate(game::Game& game) {
  std::map<uint64_t, std::vector<uint64_t>> places;
  for (const auto& [address, container] : containers_) {
    Repacking repacked = repack(original_, container, game);
    places[address] = std::move(repacked.places);
    new_words_.merge(repacked.words);
    old_directories_[repacked.old_directory.end()] = repacked.old_directory.payload;
    std::ranges::copy(repacked.old_blocks, std::back_inserter(old_blocks_));
  }
  for (Move& move : moves_) {
    const Region& region = *move.region;
    if (move.is_repacked)
      move.to = move.to_first = places.at(region.holder_address).at(region.first_index.value());
    if (!move.has_new_block) continue;
    old_blocks_.push_back(move.from);
    const uint64_t header = region.address - move.from;
    const Type& type = region.match->patched();
    move.to =
        game.allocate(round_up(header + std::max(region.capacity, move.length) * type.size, 8) +
                          trailer_bytes(region),
                      type.alignment);
    move.to_first = move.to + header;
  }
}

bool Migration::is_in_old_directory(uint64_t address) const {
  const auto directory = old_directories_.upper_bound(address);
  return directory != old_directories_.end() && directory->second <= address;
}

bool Migration::replaces(uint64_t address) const {
  return new_words_.contains(address) || is_in_old_directory(address);
}

void Migration::replace_words(uint64_t from, char* to, uint64_t size) const {
  for (auto word = new_words_.lower_bound(from);
       word != new_words_.end() && word->first < from + size; ++word)
    std::memcpy(to + (word->first - from), &word->second, sizeof word->second);
}

std::optional<uint64_t> Migration::translate(uint64_t address, const Type* target) const {
  if (is_in_old_directory(address)) return std::nullopt;  // Such as an iterator into a deque.
  const auto next = std::ranges::upper_bound(moves_, address, {}, &Move::from);
  if (next == moves_.begin() || address > std::prev(next)->region->end()) return address;
  const Move& move = *std::prev(next);
  const Region& region = *move.region;
  if (address < region.address) return move.to + (address - move.from);
  const uint64_t start =
      move.to_first + (address - region.address) / region.stride() * region.match->size(kPatched);
  const uint64_t offset = (address - region.address) % region.stride();
  const Type* wanted = target != &Census::kVoid ? target : nullptr;
  const auto place = region.match->place_of(offset, wanted);
  using enum Match::Place::Holds;
  auto holds = address < region.end() && place ? place->holds(wanted) : kNo;
  const bool is_by_variant = holds == kYes && wanted != nullptr && !wanted->is_byte() &&
                             !place->is_wanted && place->match->original().kind == Kind::kVariant;
  if (wanted != nullptr && address > region.address && (holds != kYes || is_by_variant)) {
    // It may be just past an array, which then ends in the element before if this one starts here.
    const uint64_t holder = offset > 0 ? start : start - region.match->size(kPatched);
    const auto end = region.match->end_of_array_at(offset > 0 ? offset : region.stride(), *wanted);
    if (end && is_by_variant) {
      // A pointer may be left from when it held one.
      const Field* const held = alternative_of(original_, place->match->original(), address);
      if (held == nullptr || !is_one_or_array_of(*held->type, *wanted)) holds = kPerhaps;
    }
    if (end && end->of_array == end->after_as_many && holds != kYes) {
      // A pointer to bytes may as well mean the member that starts there, and any pointer may mean
      // what raw memory holds.
      const bool may_mean_next = address < region.end() && place && !place->is_padding &&
                                 (wanted->is_byte() || holds == kPerhaps);
      if (may_mean_next && start + place->patched_offset != holder + end->of_array)
        return std::nullopt;
      return holder + end->of_array;
    }
  }
  if (address == region.end()) return start;
  if (!place) return offset == 0 ? std::optional(start) : std::nullopt;
  // It could mean the struct or its first field.
  if (target == nullptr && offset == 0 && place->patched_offset != 0) return std::nullopt;
  return start + place->patched_offset;
}

void Migration::rebuild(const Destination& destination) const {
  for (const Move& move : moves_) {
    try {
      original_.program().definition().owns_its_memory
          ? rebuild_saved_state(*move.region, destination)
          : rebuild(move, destination);
    } catch (const Error& error) {
      if (error.cause() != Cause::kRefused) throw;
      refuse(*move.region, error.what());
    }
  }
  for (const uint64_t block : old_blocks_) destination.game.release(block);
}

void Migration::rebuild(const Move& move, const Destination& destination) const {
  const Region& region = *move.region;
  const Match& match = *region.match;
  const Bytes values(at(region.address), std::max(region.count, move.length) * region.stride());
  if (holder_kind(region) == Kind::kVector || holder_kind(region) == Kind::kDeque) {
    convert_remains(match, at(region.address + values.size()),
                    move.to_first + region.count * match.size(kPatched),
                    region.capacity - region.count, destination);
  }
  if (move.has_new_block) {
    std::copy_n(at(move.from), region.address - move.from, at(move.to));
    std::copy_n(at(round_up(region.end(), 8)), trailer_bytes(region),
                at(round_up(move.to_first + match.size(kPatched), 8)));
  } else {
    std::fill_n(at(region.address), values.size(), '\0');
  }
  const uint64_t sure = region.is_inferred ? 0 : region.count;
  if (sure > 0)
    convert_values(match, values.data(), move.to_first, sure, Defaults::kNone, destination);
  if (!region.is_inferred && move.length <= sure) return;
  // Any more of a block that a plain pointer leads to was never used, if it is zeros.
  const uint64_t used = (values.find_last_not_of('\0') + region.stride()) / region.stride();
  convert_slots(match, values.data() + sure * region.stride(),
                move.to_first + sure * match.size(kPatched), std::max(used, move.length) - sure,
                destination);
}

void Migration::rebuild_saved_state(const Region& region, const Destination& destination) const {
  const Match& match = *region.match;
  ingame::WorldHeader& world = ingame::world_header();
  const BytesView saved =
      original_.bytes(world.root, std::max(world.saved_bytes, match.size(kOriginal)));
  std::fill_n(at(world.root), saved.size(), '\0');
  convert_values(match, saved.data(), world.root, 1, Defaults::kNone, destination);
  std::ranges::copy(saved.substr(match.size(kOriginal)), at(world.root + match.size(kPatched)));
  world.saved_bytes = saved.size() - match.size(kOriginal) + match.size(kPatched);
}

}  // namespace tickrec::types
