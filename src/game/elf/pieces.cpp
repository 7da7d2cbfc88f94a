#include "game/elf/pieces.hpp"

#include <utility>

#include "game/elf/tables.hpp"

namespace tickrec::elf {
namespace {

constexpr BytesView kMagic = "tpiece01";
constexpr uint64_t kAddressLimit = 1ULL << 47;
constexpr uint8_t kMostAlignmentBits = 30;

void write_references(ByteWriter& out, const std::vector<Reference>& references) {
  out.varint(references.size());
  for (uint64_t place = 0; const Reference& reference : references) {
    out.varint(reference.place - std::exchange(place, reference.place));
    out.varint(uint64_t{reference.target} << 4 | static_cast<unsigned>(reference.form) << 1 |
               (reference.takes_address ? 1 : 0));
  }
}

std::vector<Reference> read_references(ByteReader& in, size_t piece_count) {
  std::vector<Reference> references;
  uint64_t place = 0;
  for (uint64_t left = in.varint(); left > 0; --left) {
    const uint64_t distance = in.varint(), rest = in.varint();
    const auto form = static_cast<Reference::Form>(rest >> 1 & 7);
    require_sound(distance < kAddressLimit - place && rest >> 4 < piece_count &&
                  form <= Reference::Form::kBackwards);
    references.push_back(
        {place += distance, static_cast<uint32_t>(rest >> 4), form, rest % 2 != 0});
  }
  return references;
}

}  // namespace

Bytes PieceTable::encode() const {
  Bytes section(kMagic);
  ByteWriter out(section);
  out.varint(pieces.size());
  for (uint64_t address = 0; const Piece& piece : pieces) {
    out.varint(piece.address ^ std::exchange(address, piece.address));
    out.varint(piece.size);
    out.fixed<uint8_t>(piece.alignment_bits << 2 | static_cast<uint8_t>(piece.kind));
  }
  write_references(out, references);
  for (const DebugSection& debug : debug_sections) {
    out.sized(debug.name);
    write_references(out, debug.pointers);
  }
  return section;
}

std::optional<PieceTable> PieceTable::decode(BytesView section, Extent extent) {
  if (!section.starts_with(kMagic)) return std::nullopt;
  ByteReader in(section.substr(kMagic.size()));
  PieceTable table;
  uint64_t address = 0;
  for (uint64_t left = in.varint(); left > 0; --left) {
    address ^= in.varint();
    const uint64_t size = in.varint();
    const auto rest = in.fixed<uint8_t>();
    const Piece piece{address, size, static_cast<Piece::Kind>(rest & 3),
                      static_cast<uint8_t>(rest >> 2)};
    require_sound(address < kAddressLimit && size < kAddressLimit &&
                  piece.kind <= Piece::Kind::kLinkers &&
                  piece.alignment_bits <= kMostAlignmentBits);
    table.pieces.push_back(piece);
  }
  table.references = read_references(in, table.pieces.size());
  while (extent == Extent::kWhole && !in.done()) {
    std::string name(in.sized());
    table.debug_sections.push_back({std::move(name), read_references(in, table.pieces.size())});
  }
  return table;
}

}  // namespace tickrec::elf
