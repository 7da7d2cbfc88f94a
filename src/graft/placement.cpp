#include "graft/placement.hpp"

#include <numeric>
#include <set>

#include "game/elf/operands.hpp"

namespace tickrec::graft {
namespace {

using elf::Piece;
using elf::Reference;
using Form = Reference::Form;

constexpr uint64_t kWordBytes = 8;
constexpr uint64_t kJumpBytes = elf::Entry::kBytes;
// Of the recorded build's addresses that look alike, so that no input makes a search slow.
constexpr size_t kMostCandidates = 64;

// Each goes on with zeros.
bool are_equal(BytesView one, BytesView other) {
  if (one.size() < other.size()) std::swap(one, other);
  return one.starts_with(other) && is_zeroes(one.substr(other.size()));
}

// The slot through which a stub of the linker's jumps, or zero.
uint64_t slot_of_stub(const Build& build, uint64_t address, uint64_t size) {
  constexpr BytesView kJumpThroughSlot = "\xff\x25";
  const BytesView code = build.bytes(address, size);
  const size_t at = code.find(kJumpThroughSlot),
               end = at + kJumpThroughSlot.size() + sizeof(int32_t);
  if (at == code.npos || end > code.size()) return 0;
  return address + end + elf::entry_at<int32_t>(code, end - sizeof(int32_t));
}

std::map<std::string_view, uint64_t> labels_of(const Build& build) {
  std::map<std::string_view, uint64_t> labels;
  const BytesView names = build.contents(".strtab");
  for (const auto& symbol : elf::table<Elf64_Sym>(build.contents(".symtab"))) {
    const int type = ELF64_ST_TYPE(symbol.st_info);
    if (symbol.st_size == 0 && (type == STT_FUNC || type == STT_OBJECT))
      labels.emplace(elf::string_in(names, symbol.st_name), symbol.st_value);
  }
  return labels;
}

BytesView start_of_text(BytesView bytes) {
  constexpr size_t kMostBytes = 256;
  bytes = bytes.substr(0, kMostBytes);
  return bytes.substr(0, bytes.find('\0'));
}

}  // namespace

Placement::Placement(const Build& recorded, const Patch& patch, bool moves_all_code)
    : recorded_(recorded),
      patch_(patch),
      homes_(patch.piece_count()),
      is_named_(patch.piece_count()),
      is_changed_(patch.piece_count()) {
  counterparts_ =
      Counterparts(recorded, patch, [&](const elf::Symbol& old, const elf::Symbol& now) {
        return old.size == now.size && has_same_bytes({now.address, now.size}, old.address);
      });
  std::vector<PieceId> all(patch.piece_count());
  std::iota(all.begin(), all.end(), 0);
  for (const PieceId id : all) place_by_name(id);
  for (const PieceId id : all) {
    if (!is_named_[id] || homes_[id] != 0) continue;
    for (const elf::Symbol* symbol : patch.symbols_of(id)) {
      if (const elf::Symbol* old = counterparts_.of(*symbol)) claimed_.add(old->address, old->size);
    }
  }
  claimed_by_name_ = claimed_;
  place_by_labels();
  place_by_references(all);
  place_by_references(place_renamed());
  place_by_references(place_frames());
  evict_changed();
  place_literals_of_changed_pieces();
  if (moves_all_code) evict_all_functions();
  for (const PieceId id : all) {
    if (homes_[id] != 0) kept_.add(homes_[id], patch.piece(id).size);
  }
  add_entries();
}

// Apart from its references.
bool Placement::has_same_bytes(const Piece& piece, uint64_t address) const {
  std::vector<std::pair<uint64_t, uint64_t>> fields;
  for (const Reference& reference : patch_.references_in(piece.address, piece.size))
    fields.emplace_back(reference.place - piece.address, reference.bytes());

  auto theirs = recorded_.loaded_words().lower_bound(address);
  const auto theirs_end = recorded_.loaded_words().lower_bound(address + piece.size);
  for (auto ours = patch_.loaded_words().lower_bound(piece.address);
       ours != patch_.loaded_words().end() && piece.holds(ours->first); ++ours, ++theirs) {
    const uint64_t offset = ours->first - piece.address;
    if (theirs == recorded_.loaded_words().end() || theirs->first != address + offset ||
        theirs->second != ours->second)
      return false;
    fields.emplace_back(offset, kWordBytes);
  }
  if (theirs != theirs_end) return false;

  std::ranges::sort(fields);
  fields.emplace_back(piece.size, 0);
  for (uint64_t at = 0; const auto& [offset, size] : fields) {
    if (at < offset && !are_equal(patch_.bytes(piece.address + at, offset - at),
                                  recorded_.bytes(address + at, offset - at)))
      return false;
    at = offset + size;
  }
  return true;
}

// Where its target would have to lie, for the field to have the value that is at `place`.
uint64_t Placement::implied_home(const Reference& reference, uint64_t place) const {
  const uint64_t base_moved = reference.form == Form::kPointer ? 0
                              : reference.form == Form::kFromSlots
                                  ? recorded_.slots_address() - patch_.slots_address()
                                  : place - reference.place;
  const uint64_t change =
      recorded_.field(reference, place) - patch_.field(reference, reference.place);
  return patch_.piece(reference.target).address + base_moved +
         (reference.form == Form::kBackwards ? -change : change);
}

bool Placement::is_same_slot(PieceId id, uint64_t address) const {
  return has_same_bytes(id, address) &&
         std::ranges::all_of(patch_.references_in(id), [&](const Reference& pointer) {
           return patch_.piece(pointer.target).kind != Piece::Kind::kLinkers &&
                  leads_alike(pointer, address);
         });
}

bool Placement::leads_alike(const Reference& reference, uint64_t place) const {
  const Piece& target = patch_.piece(reference.target);
  const uint64_t implied = implied_home(reference, place);
  if (target.kind == Piece::Kind::kLiteral) return has_same_bytes(reference.target, implied);
  if (target.kind == Piece::Kind::kLinkers) {
    if (target.address == patch_.slots_address()) return true;
    const std::optional<PieceId> slot =
        target.address < patch_.slots_address()
            ? patch_.piece_at(slot_of_stub(patch_, target.address, target.size))
            : std::nullopt;
    return slot ? is_same_slot(*slot, slot_of_stub(recorded_, implied, target.size))
                : is_same_slot(reference.target, implied);
  }
  if (patch_.region(reference.target) == Region::kTables || homes_[reference.target] == implied)
    return true;
  const uint64_t destination = patch_.destination(reference);
  return patch_.region(reference.target) == Region::kCode &&
         std::ranges::any_of(patch_.symbols_in(destination, 1), [&](const elf::Symbol* function) {
           const elf::Symbol* const old = counterparts_.of(*function);
           return old != nullptr && old->address == destination - target.address + implied;
         });
}

bool Placement::is_same(PieceId id, uint64_t offset, uint64_t size, uint64_t address) const {
  const Piece part{patch_.piece(id).address + offset, size};
  return has_same_bytes(part, address) &&
         std::ranges::all_of(
             patch_.references_in(part.address, size), [&](const Reference& reference) {
               return leads_alike(reference, reference.place - part.address + address);
             });
}

// The patch's code may rely on the alignment of its data, which a compiler is free to raise.
static bool is_aligned(const Patch& patch, PieceId id, uint64_t address) {
  const Piece& piece = patch.piece(id);
  return patch.region(id) == Region::kCode || piece.kind != Piece::Kind::kPlain ||
         (address - piece.address) % (uint64_t{1} << piece.alignment_bits) == 0;
}

void Placement::place_by_name(PieceId id) {
  const Piece& piece = patch_.piece(id);
  if (piece.kind != Piece::Kind::kPlain || patch_.region(id) == Region::kTables) return;
  const std::vector<const elf::Symbol*> symbols = patch_.symbols_of(id);
  const auto named = std::ranges::find_if(
      symbols, [&](const elf::Symbol* symbol) { return counterparts_.of(*symbol) != nullptr; });
  if (named == symbols.end()) return;
  is_named_[id] = true;

  const uint64_t moved_by = counterparts_.of(**named)->address - (*named)->address;
  const uint64_t address = piece.address + moved_by;
  const auto lies_alike = [&](const elf::Symbol* ours, const elf::Symbol* theirs) {
    const elf::Symbol* const old = counterparts_.of(*ours);
    return theirs->address == ours->address + moved_by && theirs->size == ours->size &&
           (old != nullptr ? old->address == theirs->address : ours->address == (*named)->address);
  };
  // What lies between its symbols may be anything's in the recorded build, unless it is the same.
  const bool is_all_named =
      symbols.front()->address == piece.address &&
      symbols.back()->address + symbols.back()->size == piece.address + piece.size &&
      (symbols.front()->size == piece.size || patch_.region(id) != Region::kConstants);
  if (is_aligned(patch_, id, address) &&
      recorded_.region_of(address, piece.size) == patch_.region(id) &&
      !claimed_.overlaps(address, piece.size) &&
      std::ranges::equal(symbols, recorded_.symbols_in(address, piece.size), lies_alike) &&
      (is_all_named || has_same_bytes(id, address))) {
    homes_[id] = address;
    claimed_.add(address, piece.size);
  }
}

// For a piece that no name places.
bool Placement::place_by_contents(PieceId id, uint64_t address) {
  const Piece& piece = patch_.piece(id);
  const auto lies_alike = [&](const elf::Symbol* ours, const elf::Symbol* theirs) {
    return theirs->address - address == ours->address - piece.address && theirs->size == ours->size;
  };
  // Of the loader's tables, code takes the address only of a thread_local variable's key.
  const auto word = patch_.loaded_words().find(piece.address);
  const bool is_key = word != patch_.loaded_words().end() && word->second.type == R_X86_64_DTPMOD64;
  if (homes_[id] != 0 || is_named_[id] || !is_aligned(patch_, id, address) ||
      (patch_.region(id) == Region::kTables && !is_key) ||
      recorded_.region_of(address, piece.size) != patch_.region(id) ||
      (piece.kind == Piece::Kind::kLiteral ? claimed_by_name_ : claimed_)
          .overlaps(address, piece.size) ||
      !has_same_bytes(id, address))
    return false;
  if (piece.kind == Piece::Kind::kPlain) {
    const elf::Symbol* const around = recorded_.file().symbol_at(address);
    if ((around != nullptr && around->address != address) ||
        !std::ranges::equal(patch_.symbols_of(id), recorded_.symbols_in(address, piece.size),
                            lies_alike))
      return false;
    claimed_.add(address, piece.size);
  }
  homes_[id] = address;
  return true;
}

// Assembly often gives its symbols no size.
void Placement::place_by_labels() {
  const std::map<std::string_view, uint64_t> before = labels_of(recorded_);
  for (const auto& [name, address] : labels_of(patch_)) {
    const auto old = before.find(name);
    const std::optional<PieceId> id = patch_.piece_at(address);
    if (id && old != before.end())
      place_by_contents(*id, old->second - (address - patch_.piece(*id).address));
  }
}

// A piece that has the same bytes as before shows where its literals and its tables were.
void Placement::place_by_references(std::vector<PieceId> pieces) {
  while (!pieces.empty()) {
    const PieceId id = pieces.back();
    pieces.pop_back();
    if (homes_[id] == 0 || !has_same_bytes(id, homes_[id])) continue;
    for (const Reference& reference : patch_.references_in(id)) {
      const uint64_t place = reference.place - patch_.piece(id).address + homes_[id];
      if (place_by_contents(reference.target, implied_home(reference, place)))
        pieces.push_back(reference.target);
    }
  }
}

// Not a variable, since most have the same bytes as any other of their size.
std::vector<PieceId> Placement::place_renamed() {
  std::map<uint64_t, std::set<uint64_t>> unclaimed;  // By size.
  for (const elf::Symbol* old :
       recorded_.symbols_in(ingame::kLibraryAddress, ingame::kWorldAddress)) {
    if (!claimed_.overlaps(old->address, old->size)) unclaimed[old->size].insert(old->address);
  }
  std::vector<PieceId> placed;
  for (PieceId id = 0; id < patch_.piece_count(); ++id) {
    if (homes_[id] != 0 || is_named_[id] || patch_.piece(id).kind != Piece::Kind::kPlain ||
        (patch_.region(id) != Region::kCode && patch_.region(id) != Region::kConstants))
      continue;
    const std::set<uint64_t>& sized = unclaimed[patch_.piece(id).size];
    if (sized.size() > kMostCandidates) continue;
    std::vector<uint64_t> alike;
    std::ranges::copy_if(sized, std::back_inserter(alike),
                         [&](uint64_t address) { return has_same_bytes(id, address); });
    if (alike.size() > 1)
      std::erase_if(alike, [&](uint64_t address) { return !is_same(id, address); });
    if (alike.size() == 1 && place_by_contents(id, alike.front())) placed.push_back(id);
  }
  return placed;
}

// An exception leaves their addresses on the stack, which may be a fibre's in the world.
std::vector<PieceId> Placement::place_frames() {
  const uint64_t old_index = recorded_.segment(PT_GNU_EH_FRAME).p_vaddr;
  const uint64_t index = patch_.segment(PT_GNU_EH_FRAME).p_vaddr;
  std::map<uint64_t, uint64_t> old_frames;
  for (const auto [function, frame] : recorded_.frame_rows())
    old_frames[old_index + function] = old_index + frame;
  std::vector<PieceId> placed;
  for (const Build::FrameRow row : patch_.frame_rows()) {
    const auto function = patch_.piece_at(index + row.function),
               frame = patch_.piece_at(index + row.frame);
    if (!function || !frame) continue;
    const auto old =
        old_frames.find(index + row.function - patch_.piece(*function).address + homes_[*function]);
    if (old != old_frames.end() && place_by_contents(*frame, old->second)) placed.push_back(*frame);
  }
  return placed;
}

// A function and its table of cases refer to each other, so each counts as unchanged until it is
// seen not to be.
void Placement::evict_changed() {
  std::set<PieceId> unsure;
  for (PieceId id = 0; id < patch_.piece_count(); ++id) {
    if (patch_.piece(id).kind != Piece::Kind::kPlain || patch_.region(id) == Region::kTables)
      continue;
    // Nothing uses a run of literals that are each referred to by themselves.
    is_changed_[id] =
        homes_[id] == 0 && !(patch_.users_of(id).empty() && patch_.symbols_of(id).empty());
    unsure.insert(unsure.end(), id);
  }
  while (!unsure.empty()) {
    for (const PieceId id : std::exchange(unsure, {})) {
      if (is_changed_[id] || homes_[id] == 0 || is_same(id, homes_[id])) continue;
      is_changed_[id] = true;
      if (patch_.region(id) != Region::kCode && is_named_[id]) continue;
      homes_[id] = 0;
      for (const PieceId user : patch_.users_of(id)) {
        unsure.insert(user);
        if (patch_.piece(user).kind == Piece::Kind::kLinkers)
          unsure.insert(patch_.users_of(user).begin(), patch_.users_of(user).end());
      }
    }
  }
}

void Placement::evict_all_functions() {
  for (PieceId id = 0; id < patch_.piece_count(); ++id) {
    const elf::Symbol* const old = recorded_.file().symbol_at(homes_[id]);
    if (patch_.region(id) == Region::kCode && old != nullptr &&
        old->size == patch_.piece(id).size && room_at(*old) >= kJumpBytes)
      homes_[id] = 0;
  }
}

// A text may also be the end of a longer one, so only what the replaced pieces led to is searched.
void Placement::place_literals_of_changed_pieces() {
  Ranges unchanged;
  for (PieceId id = 0; id < patch_.piece_count(); ++id) {
    if (homes_[id] != 0 && !is_changed_[id]) unchanged.add(homes_[id], patch_.piece(id).size);
  }
  std::map<BytesView, std::vector<uint64_t>> candidates;  // The likeliest first.
  std::vector<uint64_t> rows_lead_to, stubs;
  const auto note = [&](uint64_t address) {
    if (recorded_.region_of(address) != Region::kConstants) return;
    std::vector<uint64_t>& alike = candidates[start_of_text(recorded_.file().from(address))];
    if (alike.size() < kMostCandidates && std::ranges::count(alike, address) == 0)
      alike.push_back(address);
  };
  // Clang turns a table of texts into one of distances from itself.
  const auto note_with_rows = [&](uint64_t table) {
    constexpr uint64_t kMostTableBytes = 4096;
    note(table);
    for (ByteReader rows(recorded_.bytes(table, kMostTableBytes));
         rows.rest().size() >= sizeof(int32_t);) {
      const uint64_t text = table + rows.fixed<int32_t>();
      if (text == table || recorded_.region_of(text) != Region::kConstants) break;
      rows_lead_to.push_back(text);
    }
  };
  uint64_t end = 0;
  for (const elf::Symbol* old :
       recorded_.symbols_in(ingame::kLibraryAddress, ingame::kWorldAddress)) {
    if (old->address < end || unchanged.overlaps(old->address, old->size)) continue;
    const BytesView bytes = recorded_.bytes(old->address, old->size);
    end = old->address + bytes.size();
    if (old->kind == elf::Symbol::Kind::kFunction) {
      constexpr uint64_t kLeadBytes = 4;  // The search skips them.
      elf::for_each_possible_operand(
          {.address = old->address - kLeadBytes,
           .data = recorded_.bytes(old->address - kLeadBytes, kLeadBytes + bytes.size())},
          [&](const elf::Operand& operand) {
            if (operand.is_lea) note_with_rows(operand.target);
          });
    }
  }
  for (const uint64_t word : recorded_.file().relocated_words()) {
    if (!unchanged.overlaps(word)) note(recorded_.field({}, word));
    if (word >= ingame::kGlobalsAddress && !claimed_.overlaps(word)) stubs.push_back(word);
  }
  std::ranges::for_each(rows_lead_to, note);
  for (PieceId id = 0; id < patch_.piece_count(); ++id) {
    const bool is_stub = patch_.is_catch_stub(id);
    if (homes_[id] != 0 || (patch_.region(id) != Region::kConstants && !is_stub)) continue;
    const Piece& piece = patch_.piece(id);
    for (const uint64_t address :
         is_stub ? stubs : candidates[start_of_text(patch_.file().from(piece.address))]) {
      if (is_same(id, address) && place_by_contents(id, address)) is_changed_[id] = false;
    }
  }
}

// With the padding after it.
uint64_t Placement::room_at(const elf::Symbol& recorded_function) const {
  constexpr uint64_t kUsualAlignment = 16;
  const uint64_t address = recorded_function.address;
  const uint64_t room =
      ingame::round_up(address + recorded_function.size, kUsualAlignment) - address;
  const std::vector<elf::Symbol>& all = recorded_.file().symbols();
  const auto next = std::ranges::upper_bound(all, address, {}, &elf::Symbol::address);
  return next != all.end() ? std::min(room, next->address - address) : room;
}

void Placement::add_entries() {
  for (PieceId id = 0; id < patch_.piece_count(); ++id) {
    if (homes_[id] != 0 || patch_.region(id) != Region::kCode) continue;
    for (const elf::Symbol* function : patch_.symbols_of(id)) {
      const elf::Symbol* const old = counterparts_.of(*function);
      // A compiler may have made one function of two, which the patch now tells apart.
      const auto agrees = [&](const elf::Symbol* alias) {
        const elf::Symbol* const patched = counterparts_.of(*alias);
        return patched == nullptr || patched->address == function->address;
      };
      if (old != nullptr && old->kind == elf::Symbol::Kind::kFunction &&
          room_at(*old) >= kJumpBytes &&
          recorded_.region_of(old->address, kJumpBytes) == Region::kCode &&
          !kept_.overlaps(old->address, kJumpBytes) &&
          std::ranges::all_of(recorded_.symbols_in(old->address, 1), agrees) &&
          entries_.emplace(function->address, old->address).second) {
        kept_.add(old->address, kJumpBytes);
      }
    }
  }
}

}  // namespace tickrec::graft
