#include "game/types/transplant.hpp"

#include <algorithm>
#include <set>

#include "base/error.hpp"
#include "base/text.hpp"
#include "game/types/address_search.hpp"
#include "game/types/global_kinds.hpp"
#include "game/types/hidden_uses.hpp"

namespace tickrec::types {
namespace {

char* at(uint64_t address) { return reinterpret_cast<char*>(address); }

bool is_data(const Type* type) {
  return type != nullptr && (type->is_number() || type->kind == TICKREC_TYPE_TEXT ||
                             type->kind == TICKREC_TYPE_STRING);
}

}  // namespace

Transplant::Transplant(const WorldView& original, const WorldView& patched,
                       const TypeChanges& changes, game::Game& game)
    : original_(original),
      patched_(patched),
      changes_(changes),
      game_(game),
      relocation_(original.program(), patched.program()),
      lambdas_(original.program(), patched.program()),
      places_(original),
      contents_(original_, patched_, relocation_),
      tables_(original_, patched_, changes, relocation_, contents_) {}

std::set<uint32_t> Transplant::relocate_heap(const std::optional<std::set<uint32_t>>& pages) {
  const ingame::WorldHeader world = original_.header();
  std::set<uint32_t> pointing;
  for (uint64_t address = world.heap_begin; address < world.heap_end;
       address += ingame::kPageBytes) {
    const auto page = static_cast<uint32_t>((address - ingame::kWorldAddress) / ingame::kPageBytes);
    if (pages && !pages->contains(page)) continue;
    if (relocate(address, address, std::min(ingame::kPageBytes, world.heap_end - address)))
      pointing.insert(page);
  }
  return pointing;
}

bool Transplant::relocate(uint64_t from, uint64_t to, uint64_t size) {
  const uint64_t library_bytes = original_.header().heap_begin - ingame::kLibraryAddress;
  const BytesView bytes = original_.bytes(from, size);
  bool found = false;
  for_each_possible_address(bytes, [&](size_t offset) {
    uint64_t value = 0;
    if ((from + offset) % sizeof value != 0 || offset + sizeof value > size) return;
    std::memcpy(&value, &bytes[offset], sizeof value);
    if (value - ingame::kLibraryAddress >= library_bytes) return;
    relocate_word(from + offset, to + offset, value);
    found = true;
  });
  return found;
}

void Transplant::relocate_word(uint64_t from, uint64_t to, uint64_t value) {
  if (!original_.program().holds(value) || is_data(places_.type_at(from))) return;
  const uint64_t pointer = relocated(from, value);
  std::memcpy(at(to), &pointer, sizeof pointer);
}

uint64_t Transplant::relocated(uint64_t address, uint64_t pointer) {
  const elf::Symbol* symbol = original_.program().file().symbol_at(pointer);
  if (const std::optional<uint64_t> found = relocation_.translate(pointer)) {
    if (symbol != nullptr && checked_targets_.insert(pointer).second)
      check_target(address, pointer, *symbol);
    return *found;
  }
  if (symbol != nullptr) {
    const bool is_inside_code =
        symbol->kind == elf::Symbol::Kind::kFunction && pointer != symbol->address;
    if (is_inside_code) return pointer;  // No C++ pointer is, so this is a number or a stale word.
    refuse_hand_over(fmt::format("{} points to {}, which the patch renames, removes or reshapes",
                                 places_.locate(address).name, display_name(*symbol)));
  }
  const std::optional<std::string_view> literal = original_.program().literal_at(pointer);
  if (!literal) return pointer;

  // The patch no longer has this text, so the world gets its own copy.
  const auto [copy, is_new] = copied_literals_.try_emplace(pointer);
  if (is_new) {
    copy->second = game_.allocate(literal->size() + 1, 1);
    std::ranges::copy(*literal, at(copy->second));
  }
  return copy->second;
}

// The patch has a symbol of that name, but it may no longer mean the same.
void Transplant::check_target(uint64_t address, uint64_t pointer, const elf::Symbol& symbol) {
  const auto refuse = [&](std::string_view reason) {
    refuse_hand_over(fmt::format("{} points to {}, and {}", places_.locate(address).name,
                                 display_name(symbol), reason));
  };
  if (lambdas_.may_be_renumbered(symbol)) {
    refuse(
        "the patch adds, removes or reorders lambdas beside that one, which have only their "
        "numbers for names");
  }
  const elf::Symbol* patched = relocation_.counterpart(symbol);
  if (patched == nullptr) return;  // It has another name too.
  if (const auto change = change_behind(symbol, *patched, changes_)) refuse(*change);
  if (changes_.is_another_functions(symbol, *patched)) refuse(kStaticsReordered);
  if (const auto change = tables_.change_of_rows(symbol, *patched, pointer)) refuse(*change);
  const bool is_table =
      symbol.kind == elf::Symbol::Kind::kObject && !symbol.name.starts_with("_ZT");
  if (is_table && symbol.size != patched->size) resized_tables_.insert(display_name(symbol));
}

void Transplant::note_changed_constants(std::vector<std::string>& notes) {
  tables_.note_parted(checked_targets_, notes);
  if (!copied_literals_.empty()) {
    notes.push_back(fmt::format(
        "texts that the world points to and the patch edits or removes, as they were, such as "
        "\"{:.40}\"",
        printable(original_.program().literal_at(copied_literals_.begin()->first).value())));
  }
  for (const std::string& table : resized_tables_) {
    notes.push_back(
        fmt::format("pointers into {}, which the patch resizes. They keep their offsets, and views "
                    "their lengths",
                    table));
  }
  const elf::File& original = original_.program().file();
  for (const elf::Symbol& asset : original.symbols()) {
    if (!asset.name.starts_with(ingame::kAssetSymbolPrefix)) continue;
    const elf::Symbol* patched = relocation_.counterpart(asset);
    if (patched != nullptr && contents_.have_same_bytes(asset, *patched)) continue;
    notes.push_back(fmt::format("{} changed, but what the game has already read from it did not",
                                display_name(asset)));
  }
}

}  // namespace tickrec::types
