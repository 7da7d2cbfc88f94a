#pragma once

#include <optional>

#include "schema/heap_blocks.hpp"
#include "schema/relocation.hpp"

namespace tickrec::schema {

// Compares a constant or a global of the original with one of the patch, following the pointers in
// both in step.
class Contents {
 public:
  // `patched` has the original's heap too.
  Contents(const WorldView& original, const WorldView& patched, Relocation& relocation)
      : original_(original), patched_(patched), relocation_(relocation) {}

  bool are_equal(const elf::Symbol& original, const elf::Symbol& patched);
  // Whether this row of a table has gone to another place in it, or another row has come to its
  // place. A row that is only edited has not moved.
  bool has_row_moved(const elf::Symbol& original, const elf::Symbol& patched, uint64_t row_bytes,
                     uint64_t row);

 private:
  struct Pair {
    uint64_t original, patched, size;
  };

  bool are_equal(Pair start);

  const WorldView& original_;
  const WorldView& patched_;
  Relocation& relocation_;
  std::optional<HeapBlocks> blocks_;
};

}  // namespace tickrec::schema
