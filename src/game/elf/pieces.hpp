// What a linker knew of a game and its output no longer shows: which runs of bytes it could have
// put anywhere, and which fields refer to them. docs/formats/pieces.md
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"

namespace tickrec::elf {

constexpr std::string_view kPiecesSection = ".tickrec.pieces";

// Usually one function, constant or global. In a library that was compiled without
// -ffunction-sections, it is all those of one source file.
struct Piece {
  enum class Kind : uint8_t {
    kPlain,
    kLiteral,  // It refers to nothing, and may share its bytes with other pieces.
    kLinkers,  // A slot of the global offset table, or a stub that jumps through one.
  };

  uint64_t address = 0;
  uint64_t size = 0;
  Kind kind = Kind::kPlain;
  uint8_t alignment_bits = 0;

  bool holds(uint64_t place) const { return place - address < size; }
};

// A field that changes if the piece `target` moves. What it leads to may lie outside that piece, as
// the end of a table does.
struct Reference {
  enum class Form : uint8_t {
    kPointer,     // Eight bytes: an address.
    kDistance32,  // From the piece that has it.
    kDistance64,
    kDistance8,
    kFromSlots,  // Eight bytes: a distance from the global offset table.
    kBackwards,  // Four bytes: a distance with the other sign.
  };

  uint64_t place = 0;
  uint32_t target = 0;
  Form form = Form::kPointer;
  // The game gets the address as a value, and does more than jump there or read from there.
  bool takes_address = false;

  uint64_t bytes() const {
    return form == Form::kDistance8                                ? 1
           : form == Form::kDistance32 || form == Form::kBackwards ? 4
                                                                   : 8;
  }
};

struct PieceTable {
  struct DebugSection {
    std::string name;
    std::vector<Reference> pointers;  // Their places count from its start, once it is unpacked.
  };

  std::vector<Piece> pieces;
  std::vector<Reference> references;  // In the order of their places.
  std::vector<DebugSection> debug_sections;

  Bytes encode() const;
  enum class Extent : uint8_t { kWhole, kWithoutDebugSections };
  // Nothing if it is of another version. Throws kInvalid or kDamaged.
  static std::optional<PieceTable> decode(BytesView section, Extent extent = Extent::kWhole);
};

// It fills the code that a graft has replaced. No instruction starts with it.
constexpr char kTrap = '\x06';

// A grafted build lists these in a section. Each is a jump, where a function was in the recorded
// build, to where it is now. They have no symbols, at which a debugger would stop twice.
constexpr std::string_view kEntriesSection = ".tickrec.entries";
struct Entry {
  static constexpr uint64_t kBytes = 5;

  uint64_t address;
  uint64_t function;
};

}  // namespace tickrec::elf
