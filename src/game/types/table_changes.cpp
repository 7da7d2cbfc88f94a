#include "game/types/table_changes.hpp"

#include "game/types/global_kinds.hpp"

namespace tickrec::types {
namespace {

// False for a zeroed global outside the world, which is not in the file either.
bool has_bytes(const WorldView& world, const elf::Symbol& symbol) {
  return symbol.address >= ingame::kGlobalsAddress ||
         world.program().file().from(symbol.address).size() >= symbol.size;
}

}  // namespace

// A pointer keeps its offset into a table, which may then be that of another row.
std::optional<std::string_view> TableChanges::change_of_rows(const elf::Symbol& original,
                                                             const elf::Symbol& patched,
                                                             uint64_t pointer) {
  const uint64_t row_bytes = changes_.original_types().variable_at(original.address).row_bytes;
  const uint64_t new_row_bytes = changes_.patched_types().variable_at(patched.address).row_bytes;
  if (changes_.is_control() || is_state(original_, changes_, original) || row_bytes <= 1 ||
      new_row_bytes == 0)
    return std::nullopt;
  const uint64_t offset = pointer - original.address;
  if (row_bytes != new_row_bytes)
    return offset == 0 ? std::nullopt : std::optional("the patch resizes its rows");
  if (!contents_.has_row_moved(original, patched, row_bytes, offset / row_bytes))
    return std::nullopt;
  return "the patch adds or removes rows before the one that it means, or reorders them";
}

void TableChanges::note_moved_rows(std::vector<std::string>& notes) {
  if (changes_.is_control()) return;
  for (const auto& [address, variable] : changes_.original_types().variables) {
    const elf::Symbol* table = original_.program().file().symbol_at(address);
    if (variable.row_bytes <= 1 || table == nullptr || !has_bytes(original_, *table)) continue;
    const elf::Symbol* patched = relocation_.counterpart(*table);
    if (patched == nullptr || !has_bytes(patched_, *patched) ||
        contents_.have_same_bytes(*table, *patched) || is_state(original_, changes_, *table) ||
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
void TableChanges::note_parted(const std::set<uint64_t>& targets, std::vector<std::string>& notes) {
  const elf::File& file = original_.program().file();
  for (const uint64_t pointer : targets) {
    const elf::Symbol* table = file.symbol_at(pointer - 1);
    const elf::Symbol* next = file.symbol_at(pointer);
    if (table == nullptr || table == next || *targets.lower_bound(table->address) == pointer ||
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

}  // namespace tickrec::types
