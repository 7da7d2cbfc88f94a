#include "state/compare/literal_tails.hpp"

#include <algorithm>

#include "game/elf/pieces.hpp"

namespace tickrec::types {
namespace {

std::vector<uint64_t> bounds_in(const elf::File& file) {
  const elf::Section* const section = file.section(elf::kPiecesSection);
  const auto table = elf::PieceTable::decode(section != nullptr ? section->data : "");
  std::vector<uint64_t> bounds;
  if (!table) return bounds;
  for (const elf::Piece& piece : table->pieces) bounds.push_back(piece.address + piece.size);
  // Without optimisation, one piece has all of a file's constants.
  for (const elf::Symbol& symbol : file.symbols()) bounds.push_back(symbol.address);
  for (const elf::Reference& reference : table->references) {
    const BytesView field = file.from(reference.place);
    if (field.size() < reference.bytes()) continue;
    if (reference.form == elf::Reference::Form::kPointer)
      bounds.push_back(ByteReader(field).fixed<uint64_t>());
    if (reference.form == elf::Reference::Form::kDistance32)
      bounds.push_back(reference.place + reference.bytes() + ByteReader(field).fixed<int32_t>());
  }
  std::ranges::sort(bounds);
  return bounds;
}

}  // namespace

BytesView LiteralTails::with_tail(uint64_t address) {
  const std::optional<std::string_view> text = program_.literal_at(address);
  if (!text || text->empty()) return {};  // An empty one may be the end of anything.
  if (!bounds_) bounds_ = bounds_in(program_.file());
  const auto end = std::ranges::upper_bound(*bounds_, address + text->size());
  if (end == bounds_->end()) return {};
  const BytesView all = program_.file().from(address).substr(0, *end - address);
  const size_t size = all.find_last_not_of('\0') + 1;
  return size > text->size() ? all.substr(0, size) : BytesView();
}

}  // namespace tickrec::types
