#include "state/compare/literal_ends.hpp"

#include <algorithm>

#include "game/elf/pieces.hpp"

namespace tickrec::types {

LiteralEnds::LiteralEnds(const Program& program) : program_(program) {
  const elf::Section* const section = program.file().section(elf::kPiecesSection);
  const auto table = section != nullptr ? elf::PieceTable::decode(section->data) : std::nullopt;
  if (!table) return;
  for (const elf::Piece& piece : table->pieces)
    ends_.insert(ends_.end(), {piece.address, piece.address + piece.size});
  for (const elf::Reference& reference : table->references) {
    ByteReader field(program.file().from(reference.place));
    if (field.rest().size() < reference.bytes()) continue;
    if (reference.form == elf::Reference::Form::kPointer) ends_.push_back(field.fixed<uint64_t>());
    if (reference.form == elf::Reference::Form::kDistance32)
      ends_.push_back(reference.place + reference.bytes() + field.fixed<int32_t>());
  }
  std::ranges::sort(ends_);
}

BytesView LiteralEnds::with_inner_zero(uint64_t address) const {
  const std::optional<std::string_view> text = program_.literal_at(address);
  const auto end = std::ranges::upper_bound(ends_, address);
  if (!text || end == ends_.end() || program_.wide_literal_around(address)) return {};
  BytesView bytes = program_.file().from(address).substr(0, *end - address);
  bytes = bytes.substr(0, bytes.find_last_not_of('\0') + 1);
  return bytes.size() > text->size() ? bytes : BytesView();
}

}  // namespace tickrec::types
