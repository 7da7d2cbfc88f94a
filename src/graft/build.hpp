// The two builds, as a linker sees them.
#pragma once

#include <map>
#include <span>

#include "game/elf/pieces.hpp"
#include "game/elf/tables.hpp"
#include "state/types/program.hpp"

namespace tickrec::graft {

enum class Region : uint8_t {
  kNone,
  kCode,
  kConstants,
  kOutside,  // Variables of the process.
  kWorld,
  kFrames,  // How to unwind functions.
  kTables,  // The loader's, of which a grafted build has only the patch's.
};

// Everything that reads one throws kInvalid if it is damaged.
class Build {
 public:
  // A word that the dynamic loader fills with something other than what the file has there.
  struct LoadedWord {
    uint32_t type;
    std::string_view symbol;
    int64_t addend;

    bool operator==(const LoadedWord&) const = default;
  };

  // `program` must outlive it.
  explicit Build(const types::Program& program);

  const types::Program& program() const { return program_; }
  const elf::File& file() const { return program_.file(); }
  const std::vector<Elf64_Phdr>& segments() const { return segments_; }
  const std::vector<Elf64_Shdr>& sections() const { return sections_; }
  // The first of that type, or zeros.
  Elf64_Phdr segment(uint32_t type) const;
  // Empty if there is no such section.
  BytesView contents(std::string_view section) const;

  Region region_of_section(size_t index) const;
  // kNone unless one section has all of those bytes.
  Region region_of(uint64_t address, uint64_t size = 1) const;
  // It is shorter if the rest is zeros.
  BytesView bytes(uint64_t address, uint64_t size) const {
    return file().from(address).substr(0, size);
  }
  // The signed number in a field of that form.
  uint64_t field(const elf::Reference& reference, uint64_t place) const;
  const std::map<uint64_t, LoadedWord>& loaded_words() const { return loaded_words_; }
  // A row of the index by which unwinding finds a function's frame. Both count from that index.
  struct FrameRow {
    int32_t function, frame;
  };
  static constexpr uint64_t kFrameRowsOffset = 12;
  // None if the index has an unusual form.
  std::vector<FrameRow> frame_rows() const;
  uint64_t slots_address() const { return slots_address_; }
  // Those that start in the range, but not the gates, whose names follow the imports.
  std::vector<const elf::Symbol*> symbols_in(uint64_t address, uint64_t size) const;

 private:
  const types::Program& program_;
  std::vector<Elf64_Phdr> segments_;
  std::vector<Elf64_Shdr> sections_;
  std::map<uint64_t, std::pair<uint64_t, Region>> regions_;  // With their ends, by their starts.
  std::map<uint64_t, LoadedWord> loaded_words_;
  uint64_t slots_address_ = 0;
};

using PieceId = uint32_t;

// Only the patch needs a table of pieces, so any release may have made the recorded build.
class Patch : public Build {
 public:
  Patch(const types::Program& program, elf::PieceTable table);

  const elf::PieceTable& table() const { return table_; }
  PieceId piece_count() const { return table_.pieces.size(); }
  const elf::Piece& piece(PieceId id) const { return table_.pieces[id]; }
  Region region(PieceId id) const { return regions_[id]; }
  std::span<const elf::Reference> references_in(PieceId id) const { return references_[id]; }
  std::span<const elf::Reference> references_in(uint64_t address, uint64_t size) const;
  // The pieces that refer to it.
  const std::vector<PieceId>& users_of(PieceId id) const { return users_[id]; }
  std::vector<const elf::Symbol*> symbols_of(PieceId id) const;
  // The one that holds `address`, or the literal that starts there.
  std::optional<PieceId> piece_at(uint64_t address) const;
  // Where a pointer, a jump or a `lea` leads.
  uint64_t destination(const elf::Reference& reference) const;

  // Those, and all that they lead to through references for which `follows` holds.
  std::vector<bool> reached_from(std::vector<PieceId> pieces, const auto& follows) const {
    std::vector<bool> is_reached(piece_count());
    while (!pieces.empty()) {
      const PieceId next = pieces.back();
      pieces.pop_back();
      if (is_reached[next]) continue;
      is_reached[next] = true;
      for (const elf::Reference& reference : references_in(next)) {
        if (follows(reference)) pieces.push_back(reference.target);
      }
    }
    return is_reached;
  }

 private:
  elf::PieceTable table_;
  std::vector<Region> regions_;
  std::vector<std::span<const elf::Reference>> references_;
  std::vector<std::vector<PieceId>> users_;
  std::map<uint64_t, PieceId> by_address_, literals_;
};

}  // namespace tickrec::graft
