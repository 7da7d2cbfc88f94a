#include "schema/transplant.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/error.hpp"
#include "base/text.hpp"
#include "schema/address_search.hpp"
#include "schema/hidden_uses.hpp"

namespace tickrec::schema {
namespace {

constexpr std::string_view kStaticsReordered =
    "the patch reorders the statics of that name, which have only their order to go by";

char* at(uint64_t address) { return reinterpret_cast<char*>(address); }

bool is_data(const Type* type) {
  return type != nullptr && (type->is_number() || type->kind == TICKREC_TYPE_TEXT ||
                             type->kind == TICKREC_TYPE_STRING);
}

bool is_guard(const elf::Symbol& global) { return global.name.starts_with("_ZGV"); }

// A function's static is set on first use, perhaps from the world, so it is state even if const.
bool is_function_static(const elf::Symbol& global) { return global.name.starts_with("_ZZ"); }

std::string kept_as_state(const elf::Symbol& constant) {
  return fmt::format("the world's {}, since the game can write through it", display_name(constant));
}

std::string taken_for_a_setting(const elf::Symbol& global) {
  return fmt::format(
      "the global {} has the patch's first value, since it had the original's. That is wrong if "
      "the game had set it back to that",
      display_name(global));
}

// False for a zeroed global outside the world, which is not in the file either.
bool has_bytes(const WorldView& world, const elf::Symbol& symbol) {
  return symbol.address >= ingame::kGlobalsAddress ||
         world.program().file().from(symbol.address).size() >= symbol.size;
}

// Whether a global still holds the value that it has in its library's file.
bool is_as_linked(const WorldView& world, const elf::Symbol& global) {
  const BytesView now = world.bytes(global.address, global.size);
  const BytesView linked = world.program().file().from(global.address).substr(0, global.size);
  return now.starts_with(linked) && now.find_first_not_of('\0', linked.size()) == BytesView::npos;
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
      contents_(original_, patched_, relocation_) {}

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

// Returns whether any word held an address in the library.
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
  if (const auto change = change_of_rows(symbol, *patched, pointer)) refuse(*change);
  const bool is_table =
      symbol.kind == elf::Symbol::Kind::kObject && !symbol.name.starts_with("_ZT");
  if (is_table && symbol.size != patched->size) resized_tables_.insert(display_name(symbol));
}

// A pointer keeps its offset into a table, which may then be that of another row.
std::optional<std::string_view> Transplant::change_of_rows(const elf::Symbol& original,
                                                           const elf::Symbol& patched,
                                                           uint64_t pointer) {
  const uint64_t row_bytes = changes_.original_types().variable_at(original.address).row_bytes;
  const uint64_t new_row_bytes = changes_.patched_types().variable_at(patched.address).row_bytes;
  if (changes_.is_control() || is_state(original) || row_bytes <= 1 || new_row_bytes == 0)
    return std::nullopt;
  const uint64_t offset = pointer - original.address;
  if (row_bytes != new_row_bytes)
    return offset == 0 ? std::nullopt : std::optional("the patch resizes its rows");
  if (!contents_.has_row_moved(original, patched, row_bytes, offset / row_bytes))
    return std::nullopt;
  return "the patch adds or removes rows before the one that it means, or reorders them";
}

// Whether a global is as its constructor left it, however long the game has played.
bool Transplant::is_setting(const elf::Symbol& global) const {
  const DebugTypes::Global declared = changes_.global_at(global.address);
  return declared.is_const && !declared.leads_to_state && !is_function_static(global);
}

bool Transplant::has_same_bytes(const elf::Symbol& original, const elf::Symbol& patched) const {
  return original_.bytes(original.address, original.size) ==
         patched_.bytes(patched.address, patched.size);
}

bool Transplant::is_state(const elf::Symbol& symbol) const {
  return symbol.address >= ingame::kGlobalsAddress && !is_setting(symbol) &&
         !is_as_linked(original_, symbol);
}

// The world keeps its own copy of one that is unchanged, or that it points into. That is no reason
// to refuse, since padding alone can make two tables differ.
std::vector<const elf::Symbol*> Transplant::settings_to_replace(std::vector<std::string>& notes) {
  std::vector<const elf::Symbol*> changed;
  for (const elf::Symbol& global : globals_of(original_.program())) {
    const elf::Symbol* patched = is_setting(global) ? relocation_.counterpart(global) : nullptr;
    if (patched == nullptr || patched->address < ingame::kGlobalsAddress ||
        contents_.are_equal(global, *patched)) {
      continue;
    }
    // One that needs no constructor is in the world only because it has a mutable member.
    const bool is_mutable = is_as_linked(patched_, *patched) && !is_as_linked(original_, global) &&
                            !changes_.global_at(global.address).is_integer;
    is_mutable ? notes.push_back(kept_as_state(global)) : changed.push_back(&global);
  }
  while (const auto pointer = contents_.find_pointer_into(changed)) {
    notes.push_back(fmt::format(
        "the world's {}, since {} points into it. If the patch changes it, that is missing",
        display_name(*pointer->owner), places_.locate(pointer->address).name));
    std::erase(changed, pointer->owner);
  }
  return changed;
}

// For a global that has been written, and has no counterpart.
void Transplant::leave_behind(const elf::Symbol& global, std::vector<std::string>& notes) const {
  const std::string name = display_name(global);
  if (relocation_.has_namesakes(global)) {
    refuse_hand_over(fmt::format(
        "the patch adds or removes statics named {}, which have only their order to go by", name));
  }
  if (!is_setting(global) && relocation_.is_in_another_scope(global)) {
    refuse_hand_over(fmt::format(
        "the patch changes the scope or linkage of the global {}, which would lose its value",
        name));
  }
  notes.push_back(fmt::format("the global {} is gone", name));
}

// A new or changed global was constructed beside the patch's own copies of the others. If it points
// into one of those, it goes on using a copy that the game no longer does.
void Transplant::check_constructed_pointers(const std::vector<const elf::Symbol*>& replaced,
                                            std::vector<std::string>& notes) {
  std::map<const elf::Symbol*, const elf::Symbol*> originals;  // By the patch's counterparts.
  for (const elf::Symbol& global : globals_of(original_.program())) {
    if (std::ranges::count(replaced, &global) == 0)
      originals[relocation_.counterpart(global)] = &global;
  }
  std::vector<const elf::Symbol*> fresh;
  std::vector<const elf::Symbol*> carried;
  for (const elf::Symbol& global : globals_of(patched_.program()))
    (originals.contains(&global) ? carried : fresh).push_back(&global);
  const Contents::Owners users = contents_.blocks_of(patched_, fresh);
  if (users.empty()) return;
  std::set<std::string> copies;
  for (const auto& [block, owner] : contents_.blocks_of(patched_, carried)) {
    const auto user = users.find(block);
    if (user == users.end()) continue;
    const std::string what = fmt::format("{}, but the patch's {} points into another copy of it",
                                         display_name(*owner), display_name(*user->second));
    if (!is_setting(*originals.at(owner))) refuse_hand_over("the world keeps its " + what);
    copies.insert(fmt::format("the world's {}, at other addresses", what));
  }
  notes.insert(notes.end(), copies.begin(), copies.end());
}

void Transplant::carry_globals(std::vector<std::string>& notes) {
  const bool may_construct_more =
      changes_.original_types().constructed != changes_.patched_types().constructed;
  std::vector<std::string> overwritten;  // Of those that the patch's constructors wrote.
  std::optional<std::string> renumbered;
  const std::vector<const elf::Symbol*> replaced = settings_to_replace(notes);
  check_constructed_pointers(replaced, notes);
  for (const elf::Symbol& global : globals_of(original_.program())) {
    const std::string name = elf::demangle(global.name);
    const elf::Symbol* patched = relocation_.counterpart(global);
    if (patched == nullptr || patched->address < ingame::kGlobalsAddress) {
      if (!is_as_linked(original_, global) && !is_guard(global)) leave_behind(global, notes);
      continue;
    }
    // Nothing seems to have written it, so it is a setting, which the patch may tune.
    if (is_as_linked(original_, global) && is_as_linked(patched_, *patched)) {
      if (!is_setting(global) && !has_same_bytes(global, *patched) &&
          !contents_.are_equal(global, *patched))
        notes.push_back(taken_for_a_setting(global));
      continue;
    }
    if (changes_.is_another_functions(global, *patched))
      refuse_hand_over(fmt::format("{} has been written, and {}", name, kStaticsReordered));
    if (std::ranges::count(replaced, &global) > 0) {
      notes.push_back(fmt::format("the constant {} has the patch's value", name));
      if (changes_.global_at(global.address).is_integer) renumbered = name;
      continue;
    }
    if (changes_.global_at(global.address).leads_to_state && !is_function_static(global) &&
        !contents_.are_equal(global, *patched)) {
      notes.push_back(kept_as_state(global));
    }
    if (patched->size != global.size ||
        changes_.is_retyped_global(global.address, patched->address)) {
      refuse_hand_over(fmt::format("the global {} changed its type", name));
    }
    if (may_construct_more && !is_guard(global) && !is_as_linked(patched_, *patched) &&
        !contents_.are_equal(global, *patched)) {
      overwritten.push_back(name);
    }
    std::ranges::copy(original_.bytes(global.address, global.size), at(patched->address));
    relocate(global.address, patched->address, global.size);
  }
  if (overwritten.empty()) return;
  if (renumbered) {
    refuse_hand_over(fmt::format(
        "the patch's constructors give {} another value, which may be an id that {} counts out",
        *renumbered, overwritten.front()));
  }
  notes.push_back(
      fmt::format("the world's {}. The patch changes how globals are constructed, and whatever "
                  "that adds there, "
                  "such as a registration, is missing",
                  fmt::join(overwritten, ", ")));
}

void Transplant::note_moved_rows(std::vector<std::string>& notes) {
  if (changes_.is_control()) return;
  for (const auto& [address, variable] : changes_.original_types().variables) {
    const elf::Symbol* table = original_.program().file().symbol_at(address);
    if (variable.row_bytes <= 1 || table == nullptr || !has_bytes(original_, *table)) continue;
    const elf::Symbol* patched = relocation_.counterpart(*table);
    if (patched == nullptr || !has_bytes(patched_, *patched) || has_same_bytes(*table, *patched) ||
        is_state(*table) ||
        changes_.patched_types().variable_at(patched->address).row_bytes != variable.row_bytes ||
        !contents_.has_moved_rows(*table, *patched, variable.row_bytes)) {
      continue;
    }
    notes.push_back(fmt::format(
        "numbers as they were. The patch moves rows of {}, so an index into it is out of date",
        display_name(*table)));
  }
}

// The end of one table is the start of the next, and nothing tells which a pointer means.
void Transplant::note_parted_tables(std::vector<std::string>& notes) {
  const elf::File& file = original_.program().file();
  for (const uint64_t pointer : checked_targets_) {
    const elf::Symbol* table = file.symbol_at(pointer - 1);
    const elf::Symbol* next = file.symbol_at(pointer);
    if (table == nullptr || table == next ||
        *checked_targets_.lower_bound(table->address) == pointer ||
        changes_.original_types().variable_at(table->address).row_bytes == 0) {
      continue;
    }
    const elf::Symbol* patched = relocation_.counterpart(*table);
    if (patched == nullptr || patched->address + patched->size == relocation_.translate(pointer))
      continue;
    notes.push_back(fmt::format(
        "pointers to {}, which the patch parts from {}. One that meant the end of that is out of "
        "date",
        display_name(*next), display_name(*table)));
  }
}

void Transplant::note_changed_constants(std::vector<std::string>& notes) {
  note_parted_tables(notes);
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
    if (patched != nullptr && has_same_bytes(asset, *patched)) continue;
    notes.push_back(fmt::format("{} changed, but what the game has already read from it did not",
                                display_name(asset)));
  }
}

}  // namespace tickrec::schema
