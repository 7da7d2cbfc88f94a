#include "state/hand_over/transplant.hpp"

#include <algorithm>

#include "state/hand_over/parked_calls.hpp"
#include "state/hand_over/refusal.hpp"
#include "state/types/address_namer.hpp"
#include "state/types/address_search.hpp"

namespace tickrec::types {
namespace {

using ingame::kLibraryAddress;

constexpr uint64_t kLargestLowTag = 7;

// Whether these two highest bytes are a usual tag: one byte of flags or of a count, or a NaN's.
// One random pair in 121 is.
bool is_usual_tag(uint64_t tag) {
  constexpr uint64_t kNan = 0x7ff0;
  return tag >> 8 == 0 || (tag & 0xff) == 0 || (tag & kNan) == kNan;
}

}  // namespace

void Transplant::correct(uint64_t from, char* to, uint64_t size) {
  const ingame::WorldHeader header = original_.header();
  const uint64_t limit = migration_.is_empty() ? header.heap_begin : header.heap_end;
  // An unaligned pointer may begin in the last bytes.
  const uint64_t readable = std::min(size + sizeof(uint64_t), header.heap_end - from);
  const BytesView bytes = original_.bytes(from, readable);
  for_each_possible_address(bytes, [&](size_t offset) {
    if (offset >= size || offset + sizeof(uint64_t) > readable) return;
    uint64_t word = 0;
    std::memcpy(&word, &bytes[offset], sizeof word);
    const uint64_t tag = word >> 8 * kAddressBytes;
    const uint64_t pointer = word ^ tag << 8 * kAddressBytes;
    if (pointer < kLibraryAddress || pointer >= limit) return;
    const uint64_t address = from + offset;
    const bool is_aligned = address % sizeof word == 0;
    if (migration_.replaces(address)) return;
    Use use = use_of(address);
    if (use.kind != Use::kPointer && tag == 0 &&
        (is_link_between_slots(address, pointer) ||
         (use.kind == Use::kData && is_within_dead_container(address, pointer))))
      use = {Use::kPointer, &Census::kVoid};
    if (use.kind == Use::kData) return;
    if (tag != 0 || use.kind == Use::kInteger || (!is_aligned && use.kind != Use::kPointer))
      return check_hidden_pointer(address, pointer, tag);

    const std::optional<uint64_t> moved = corrected(address, pointer, use);
    const bool is_past_a_global = from < header.heap_begin && offset + sizeof word > size;
    if (!moved || *moved == pointer || is_past_a_global) return;
    if (use.is_key)
      refuse(address, pointer, "is a key of a table, and points to", "which the patch moves");
    std::memcpy(to + offset, &*moved, sizeof word);
  });
  migration_.replace_words(from, to, size);
}

// A pool may link its free slots through their first words, whatever their type has there.
bool Transplant::is_link_between_slots(uint64_t address, uint64_t pointer) const {
  if (builds_.changes().empty()) return false;
  const Match* slot = census_.slot_at(address);
  if (slot == nullptr) {
    // The slots of an unchanged type are only bytes, and need not be aligned as a pointer is.
    const Census::Leaf bytes = census_.leaf_at(address);
    if (address % sizeof pointer == 0 || bytes.region == nullptr) return false;
    const uint64_t size = bytes.region->match == nullptr ? bytes.region->count
                          : bytes.match != nullptr && bytes.match->original().is_storage()
                              ? bytes.match->size(kOriginal)
                              : 0;
    return pointer - bytes.address < size;
  }
  if (slot != census_.slot_at(pointer)) return false;
  if (!slot->keeps_first_word())
    refuse(address, pointer, "may link a free slot to", "and the patch changes how a slot starts");
  return true;
}

// A short string and an empty list point into themselves, and still do when they are dead.
bool Transplant::is_within_dead_container(uint64_t address, uint64_t pointer) const {
  if (builds_.changes().empty() || address % sizeof pointer != 0) return false;
  const auto [region, live, first] = census_.leaf_at(address);
  if (live != nullptr || region->match->same_bytes) return false;
  const auto part_at = [&](uint64_t place) -> const Match* {
    if (place < region->address || place >= region->end()) return nullptr;
    const auto found = region->match->place_of((place - region->address) % region->stride());
    return found ? found->match : nullptr;
  };
  const Match* part = part_at(address);
  return part != nullptr && part == part_at(pointer) &&
         (part->original().kind == Kind::kString || part->original().has_nodes()) &&
         std::max(address, pointer) - std::min(address, pointer) < part->size(kOriginal);
}

Transplant::Use Transplant::use_of(uint64_t address) const {
  const Census::Leaf leaf = census_.leaf_at(address);
  if (leaf.region == nullptr || leaf.region->match == nullptr) return {Use::kUnknown};
  if (address < leaf.region->address) return {Use::kPointer, &Census::kVoid};  // A node's link.
  const Type* table = leaf.region->holder != nullptr ? &leaf.region->holder->original() : nullptr;
  const bool is_key =
      table != nullptr && table->is_table() && address - leaf.region->address < table->key().size;
  const Type* type = leaf.match != nullptr ? &leaf.match->original() : nullptr;
  if (type != nullptr && type->is_pointer()) {
    // A shared_ptr's second word is to its counts.
    return {Use::kPointer, address == leaf.address ? type->element : &Census::kVoid, is_key};
  }
  if (type != nullptr && (type->is_storage() || type->kind == Kind::kStruct || type->is_byte()))
    return {Use::kUnknown, nullptr, is_key};
  if (type != nullptr && !type->is_number()) {
    // A string's characters may be anything. Of its own words, only the first is a pointer.
    if (type->kind == Kind::kString && address - leaf.address != type->size - 4 * sizeof(uint64_t))
      return {Use::kData};
    const bool is_to_elements =
        type->kind == Kind::kVector || type->kind == Kind::kSpan || type->kind == Kind::kDeque;
    const bool is_function = type->kind == Kind::kFunction;
    return {Use::kPointer,
            is_to_elements ? type->element
            : is_function  ? nullptr
                           : &Census::kVoid,
            false, is_function && original_.callable_in(leaf.address)};
  }
  // A wrong inference must not leave a pointer to code behind, and a number is hardly ever one.
  const elf::Symbol* symbol = leaf.region->is_inferred
                                  ? original_.program().file().symbol_at(original_.read(address))
                                  : nullptr;
  if (symbol != nullptr && (symbol->address == original_.read(address) || is_vtable(*symbol)) &&
      (type == nullptr || type->size < sizeof(uint64_t)))
    return {Use::kInteger};
  const bool may_be_pointer = type != nullptr && type->size == sizeof(uint64_t);
  return {may_be_pointer ? Use::kInteger : Use::kData};
}

std::optional<uint64_t> Transplant::corrected(uint64_t address, uint64_t pointer, const Use& use) {
  if (pointer < original_.header().heap_begin)
    return original_.program().holds(pointer) ? relocated(address, pointer, use) : std::nullopt;
  const std::optional<uint64_t> moved = migration_.translate(pointer, use.target);
  if (moved == pointer) return moved;
  // The heap's link to a free block has the same value as the end of an array just below that.
  if (use.kind == Use::kUnknown && address >= original_.header().heap_begin &&
      !original_.blocks().target_of(address))
    return std::nullopt;
  if (moved) return moved;
  // It is most likely stale, as in a deque's spare slot.
  if (use.kind == Use::kUnknown) return migration_.translate(pointer, &Census::kVoid);
  refuse(address, pointer, "points to", "and nothing says where that is in the patch's type");
}

std::optional<uint64_t> Transplant::relocated(uint64_t address, uint64_t pointer, const Use& use) {
  const elf::Symbol* symbol = original_.program().file().symbol_at(pointer);
  if (symbol != nullptr && symbol->kind == elf::Symbol::Kind::kFunction &&
      pointer != symbol->address) {
    // A server's stacks, and what setjmp has saved, say where functions are to go on.
    if (original_.program().threads() != nullptr) {
      if (const std::optional<uint64_t> place = same_place_in_patch(builds_, pointer)) return place;
    }
    // No other pointer is to the middle of a function, so this is tagged, a number or a stale word.
    check_hidden_pointer(address, pointer, 0);
    return std::nullopt;
  }
  if (const std::optional<uint64_t> found =
          builds_.translate(pointer, use.target != &Census::kVoid ? use.target : nullptr)) {
    if (symbol == nullptr || !checked_targets_.emplace(symbol, use.knows_what_is_behind).second)
      return found;
    if (lambdas_.may_be_renumbered(*symbol))
      refuse(address, pointer, "points to",
             "and the patch adds, removes or reorders lambdas beside that one, which have only "
             "their numbers for names");
    if (builds_.changes_coroutine(*symbol))
      refuse(address, pointer, "points to",
             "and the patch changes the code of that coroutine, which lays out its frame");
    const bool is_typed =
        use.knows_what_is_behind ||
        (is_vtable(*symbol) && (builds_.types(kOriginal).class_of(*symbol) != nullptr ||
                                symbol->name.starts_with("_ZTVSt23_Sp_counted_ptr_inplace")));
    if (const BuildPair::Change* change = is_typed ? nullptr : builds_.change_behind(*symbol))
      refuse(address, pointer, "points to",
             fmt::format("and the patch changes {}{}, which is kept beside it",
                         change->is_closure ? "the captures of a lambda of " : "", change->scope));
    return found;
  }
  if (symbol != nullptr)
    refuse(address, pointer, "points to", "which the patch renames, removes or reshapes");
  const std::optional<std::string_view> literal = original_.program().literal_at(pointer);
  if (literal && (use.kind == Use::kPointer || original_.read<char>(pointer - 1) == '\0')) {
    refuse_hand_over(
        fmt::format("{} points to the text \"{:.40}\", which the patch edits or removes",
                    AddressNamer(original_).locate(address).name, *literal));
  }
  return std::nullopt;
}

// Whether it could point to something that the patch moves. Most of a library could not: a pointer
// is to the start of a function, a table or a text, but for a tag in its lowest bits.
bool Transplant::moves(uint64_t pointer) {
  if (pointer >= original_.header().heap_begin)
    return migration_.translate(pointer, nullptr) != pointer;
  const Program& program = original_.program();
  if (!program.holds(pointer)) return false;
  const elf::Symbol* symbol = program.file().symbol_at(pointer);
  if (symbol == nullptr)
    return program.literal_at(pointer) && builds_.translate(pointer) != pointer;
  const bool is_code = symbol->kind == elf::Symbol::Kind::kFunction;
  if (is_code && pointer - symbol->address > kLargestLowTag) return false;
  const uint64_t target = is_code ? symbol->address : pointer;
  return builds_.translate(target) != target;
}

// One that is tagged, unaligned or kept in an integer. Six random bytes often spell some address in
// a large world, so a tagged one must show more: journal/doubtful-hand-overs.md works out the odds.
void Transplant::check_hidden_pointer(uint64_t address, uint64_t pointer, uint64_t tag) {
  if (!moves(pointer)) return;
  const bool is_in_heap = pointer >= original_.header().heap_begin;
  if (tag != 0) {
    const elf::Symbol* symbol = original_.program().file().symbol_at(pointer);
    const Region* region = is_in_heap ? census_.leaf_at(pointer).region : nullptr;
    const bool is_to_start =
        is_in_heap ? region != nullptr && (pointer - region->address) % region->stride() == 0
                   : symbol != nullptr && symbol->address == pointer;
    if (address % 8 != 0 ||
        !(is_in_heap ? is_usual_tag(tag) && is_to_start : is_usual_tag(tag) || is_to_start))
      return;
  }
  if (address >= original_.header().heap_begin && !original_.blocks().target_of(address)) return;
  refuse(address, pointer, "may be a tagged, unaligned or integer pointer to",
         "which the patch moves");
}

void Transplant::refuse(uint64_t address, uint64_t pointer, std::string_view verb,
                        std::string_view reason) const {
  const AddressNamer places(original_);
  refuse_hand_over(fmt::format("{} {} {}, {}", places.locate(address).name, verb,
                               places.name_of_target(pointer, nullptr), reason));
}

}  // namespace tickrec::types
