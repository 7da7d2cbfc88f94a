#include "state/compare/literal_bounds.hpp"

#include <algorithm>

#include "game/elf/pieces.hpp"

namespace tickrec::types {

std::vector<uint64_t> literal_bounds_in(const elf::File& file, Starts starts) {
  using elf::PieceTable;
  const elf::Section* const section = file.section(elf::kPiecesSection);
  const auto table = PieceTable::decode(section != nullptr ? section->data : "",
                                        PieceTable::Extent::kWithoutDebugSections);
  if (!table) return {};
  // Most lie in the code, which comes before any literal.
  uint64_t least = UINT64_MAX;
  for (const elf::Section& constants : file.sections()) {
    if (constants.name == ".rodata") least = std::min(least, constants.address);
  }
  std::vector<uint64_t> bounds;
  const auto add = [&](uint64_t address) {
    if (address >= least) bounds.push_back(address);
  };
  for (const elf::Piece& piece : table->pieces) {
    add(piece.address + piece.size);
    if (starts == Starts::kOfPieces) add(piece.address);
  }
  if (starts == Starts::kOfSymbols) {
    for (const elf::Symbol& symbol : file.symbols()) add(symbol.address);
  }
  for (const elf::Reference& reference : table->references) {
    ByteReader field(file.from(reference.place));
    if (field.rest().size() < reference.bytes()) continue;
    if (reference.form == elf::Reference::Form::kPointer) add(field.fixed<uint64_t>());
    if (reference.form == elf::Reference::Form::kDistance32)
      add(reference.place + reference.bytes() + field.fixed<int32_t>());
  }
  std::ranges::sort(bounds);
  return bounds;
}

}  // namespace tickrec::types
