#include "game/types/migration.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "game/runtime/exchange.hpp"
#include "game/types/elements.hpp"
#include "game/types/heap_blocks.hpp"
#include "game/types/locator.hpp"
#include "game/types/loose_values.hpp"
#include "game/types/number.hpp"

namespace tickrec::types {
namespace {

using ingame::round_up;

// A hash table's node may keep the element's hash after it.
constexpr uint64_t kNodeTrailerBytes = 8;
// Allowed for what a default constructor allocates.
constexpr uint64_t kBytesPerConstruction = 512;

char* at(uint64_t address) { return reinterpret_cast<char*>(address); }
void write_word(uint64_t address, uint64_t value) {
  std::memcpy(at(address), &value, sizeof value);
}

bool is_held_by(const Extent& extent, tickrec_type_kind kind) {
  return extent.container != nullptr && extent.container->original->kind == kind;
}

bool is_node(const Extent& extent) {
  return is_held_by(extent, TICKREC_TYPE_TREE) || is_held_by(extent, TICKREC_TYPE_HASH_TABLE);
}

bool may_allocate(const Type& type) {
  if (type.embeds_elements()) return may_allocate(*type.element);
  return type.owns_elements() || std::ranges::any_of(type.fields, [](const Field& field) {
           return may_allocate(*field.type);
         });
}

void give_defaults(const Type& type, uint64_t first, uint64_t count, game::Game& game) {
  if (type.construct != 0) return game.construct(type.construct, first, count);
  if (type.kind == TICKREC_TYPE_ARRAY) {
    return give_defaults(*type.element, first, count * (type.size / type.element->size), game);
  }
  for (const Field& field : type.fields) {
    for (uint64_t i = 0; i < count && !field.type->is_number(); ++i) {
      give_defaults(*field.type, first + i * type.size + field.offset, 1, game);
    }
  }
}

// Where the byte at `offset` in an old value is in the new one. A pointer to the start of a struct
// means the struct and not its first field, unless `target` is that field's type.
std::optional<uint64_t> new_offset(const Match& match, uint64_t offset, const Type* target,
                                   const TypeChanges& changes) {
  if (match.same_bytes || (offset == 0 && (target == nullptr || target == match.original)))
    return offset;
  const auto within = [&](const Match& part, uint64_t from,
                          uint64_t to) -> std::optional<uint64_t> {
    const auto inner = new_offset(part, offset - from, target, changes);
    return inner && to + *inner < match.patched->size ? std::optional(to + *inner) : std::nullopt;
  };
  if (match.original->embeds_elements()) {
    const uint64_t index = offset / match.element->original->size;
    return within(*match.element, index * match.element->original->size,
                  index * match.element->patched->size);
  }
  for (const Match::Member& member : match.members) {
    if (offset - member.original->offset >= member.original->type->size) continue;
    return within(*member.match, member.original->offset, member.patched->offset);
  }
  for (const auto& member : changes.undescribed_members(match)) {
    if (offset - member.original_offset < member.size) {
      return member.patched_offset + offset - member.original_offset;
    }
  }
  return std::nullopt;
}

}  // namespace

Migration::Migration(const WorldView& original, const Pairing& pairing, const TypeChanges& changes)
    : original_(original),
      changes_(changes),
      extents_(original, pairing, Extents::Pointers::kList) {
  check_for_loose_values(original, extents_, changes);
  for (const Extent* extent : extents_.distinct()) {
    if (extent->match == nullptr || extent->match->same_bytes) continue;
    if (extent->address < original.header().heap_begin) {
      refuse_hand_over(fmt::format("the elements of {} changed, and they are not in the heap",
                                   extent->container->path));
    }
    const uint64_t header = is_node(*extent) ? node_header_bytes(*extent->container->original) : 0;
    moves_.push_back({extent, extent->address - header});
  }
}

uint64_t Migration::spare_bytes() const {
  // Twice the new tables, so that each still has room to grow.
  uint64_t bytes = ingame::kWorldGrainBytes;
  for (const Move& move : moves_) {
    const Type& type = *move.extent->match->patched;
    bytes += 2 * (move.extent->capacity * type.size + type.alignment + 64);
    if (may_allocate(type)) bytes += move.extent->count * kBytesPerConstruction;
  }
  return round_up(bytes, ingame::kWorldGrainBytes);
}

void Migration::run(const WorldView& patched, game::Game& game) {
  if (patched.program().definition().owns_its_memory) return rebuild_saved_state(game);

  for (Move& move : moves_) allocate(move, game);
  correct_typed_pointers();
  // Default constructors must not use up, say, a global counter of ids.
  const Bytes globals(
      patched.bytes(ingame::kGlobalsAddress, patched.program().definition().globals_bytes));
  for (const Move& move : moves_) rebuild(move, game);
  std::ranges::copy(globals, at(ingame::kGlobalsAddress));
  release_old_blocks(game);
  correct_other_pointers(patched);
}

void Migration::rebuild_saved_state(game::Game& game) {
  if (moves_.empty()) return;
  const Match& match = *moves_.front().extent->match;
  ingame::WorldHeader& world = ingame::world_header();
  const BytesView saved =
      original_.bytes(world.root, std::max(world.saved_bytes, match.original->size));
  std::fill_n(at(world.root), saved.size(), '\0');
  give_defaults(*match.patched, world.root, 1, game);
  copy_value(match, saved.data(), world.root, game);
  std::ranges::copy(saved.substr(match.original->size), at(world.root + match.patched->size));
  world.saved_bytes = saved.size() - match.original->size + match.patched->size;
}

void Migration::allocate(Move& move, game::Game& game) const {
  const Extent& extent = *move.extent;
  const Type& type = *extent.match->patched;
  const uint64_t header = is_node(extent) ? node_header_bytes(*extent.container->patched) : 0;
  const uint64_t trailer = is_node(extent) ? kNodeTrailerBytes : 0;
  move.to =
      game.allocate(round_up(header + extent.capacity * type.size, 8) + trailer, type.alignment);
  move.to_element = move.to + header;
}

void Migration::correct_typed_pointers() const {
  for (const auto& [address, match] : extents_.pointers()) {
    const uint64_t target = original_.read(address);
    if (target == 0 || match->element == nullptr || address < ingame::kWorldAddress) continue;
    if (const Move* move = move_of(target)) {
      write_word(address, translate(*move, target, match->element->original));
    } else if (!match->element->same_bytes) {
      refuse_hand_over(fmt::format(
          "{} points to a value whose type changed, and no described container owns that value",
          Locator(original_).locate(address).name));
    }
  }
}

void Migration::rebuild(const Move& move, game::Game& game) const {
  const Extent& extent = *move.extent;
  const Match& match = *extent.match;
  if (is_node(extent)) {
    std::copy_n(at(move.from), std::min(extent.address - move.from, move.to_element - move.to),
                at(move.to));
    std::copy_n(at(round_up(extent.end(), 8)), kNodeTrailerBytes,
                at(round_up(move.to_element + match.patched->size, 8)));
  }
  give_defaults(*match.patched, move.to_element, extent.count, game);
  for (uint64_t i = 0; i < extent.count; ++i) {
    copy_value(match, at(extent.address + i * match.original->size),
               move.to_element + i * match.patched->size, game);
  }
}

// A number that no longer fits is left out. The comparison that follows a hand-over then names it.
void Migration::copy_value(const Match& match, const char* from, uint64_t to,
                           game::Game& game) const {
  const Type& original = *match.original;
  const Type& patched = *match.patched;
  if (match.same_bytes) {
    std::copy_n(from, original.size, at(to));
  } else if (original.kind == TICKREC_TYPE_TEXT) {
    std::fill_n(at(to), patched.size, '\0');
    std::copy_n(from, std::min(original.size, patched.size), at(to));
  } else if (original.is_number()) {
    std::ranges::copy(convert_number(original, {from, original.size}, patched).value_or(""),
                      at(to));
  } else if (original.embeds_elements()) {
    uint64_t count =
        std::min(original.size / original.element->size, patched.size / patched.element->size);
    if (original.is_nullable()) {
      const char is_engaged = at(to)[patched.element->size] = from[original.element->size];
      count = is_engaged != 0 ? 1 : 0;
      give_defaults(*patched.element, to, count, game);
    }
    for (uint64_t i = 0; i < count; ++i) {
      copy_value(*match.element, from + i * original.element->size, to + i * patched.element->size,
                 game);
    }
  } else {
    for (const auto& member : changes_.undescribed_members(match)) {
      std::copy_n(from + member.original_offset, member.size, at(to + member.patched_offset));
    }
    for (const Match::Member& member : match.members) {
      copy_value(*member.match, from + member.original->offset, to + member.patched->offset, game);
    }
  }
}

void Migration::release_old_blocks(game::Game& game) const {
  const HeapBlocks blocks(original_);
  for (const Move& move : moves_) {
    const HeapBlocks::Block* block = blocks.target_of(move.from);
    if (block != nullptr && block->payload == move.from &&
        !is_held_by(*move.extent, TICKREC_TYPE_SPAN)) {
      game.release(move.from);
    }
  }
}

void Migration::correct_other_pointers(const WorldView& patched) const {
  std::vector<std::pair<uint64_t, uint64_t>> corrected;
  const auto correct = [&](uint64_t address, uint64_t value) {
    if (const Move* move = move_of(value)) {
      write_word(address, translate(*move, value, nullptr));
      corrected.emplace_back(address, value);
    }
  };
  ingame::WorldHeader& world = ingame::world_header();
  correct(reinterpret_cast<uint64_t>(&world.root), world.root);
  for_each_word(patched, ingame::kGlobalsAddress, patched.program().definition().globals_bytes,
                correct);
  const HeapBlocks blocks(patched);
  for (const HeapBlocks::Block& block : blocks.all()) {
    if (block.in_use) for_each_word(patched, block.payload, block.size, correct);
  }

  // Only now can the world be walked, to find the numbers that merely looked like pointers.
  const Locator places(patched);
  for (const auto& [address, value] : corrected) {
    const Type* type = places.type_at(address);
    if (type != nullptr && (type->is_number() || type->kind == TICKREC_TYPE_TEXT))
      write_word(address, value);
  }
}

const Migration::Move* Migration::move_of(uint64_t address) const {
  if (moves_.empty() || address < moves_.front().from || address > moves_.back().extent->end())
    return nullptr;
  const Move& move = *std::prev(std::ranges::upper_bound(moves_, address, {}, &Move::from));
  return address <= move.extent->end() ? &move : nullptr;
}

uint64_t Migration::translate(const Move& move, uint64_t address, const Type* target) const {
  const Extent& extent = *move.extent;
  if (address < extent.address) return move.to + (address - move.from);
  const uint64_t index = (address - extent.address) / extent.stride();
  const auto offset =
      new_offset(*extent.match, (address - extent.address) % extent.stride(), target, changes_);
  if (!offset) {
    refuse_hand_over(fmt::format("something points into {}, which the patch removes or retypes",
                                 Locator(original_).locate(address).name));
  }
  return move.to_element + index * extent.match->patched->size + *offset;
}

}  // namespace tickrec::types
