#pragma once

#include <map>
#include <optional>

#include "game/types/heap_blocks.hpp"
#include "game/types/relocation.hpp"

namespace tickrec::types {

// What constants and globals hold, with all that their pointers lead to on the heap.
class Contents {
 public:
  // `patched` has the original's heap too.
  Contents(const WorldView& original, const WorldView& patched, Relocation& relocation)
      : original_(original), patched_(patched), relocation_(relocation) {}

  bool have_same_bytes(const elf::Symbol& original, const elf::Symbol& patched) const {
    return original_.bytes(original.address, original.size) ==
           patched_.bytes(patched.address, patched.size);
  }
  bool are_equal(const elf::Symbol& original, const elf::Symbol& patched);
  // Whether this row of a table has gone to another place in it, or another row has come to its
  // place. A row that is only edited has not moved.
  bool has_row_moved(const elf::Symbol& original, const elf::Symbol& patched, uint64_t row_bytes,
                     uint64_t row);
  bool has_moved_rows(const elf::Symbol& original, const elf::Symbol& patched, uint64_t row_bytes);

  using Owners = std::map<const HeapBlocks::Block*, const elf::Symbol*>;
  // The blocks that these globals of `world` lead to, each with the first global that does.
  Owners blocks_of(const WorldView& world, const std::vector<const elf::Symbol*>& globals);

  struct Pointer {
    uint64_t address;
    const elf::Symbol* owner;
  };
  // A word of the original world that leads into what one of these globals has on the heap, and is
  // no part of any of them.
  std::optional<Pointer> find_pointer_into(const std::vector<const elf::Symbol*>& globals);

 private:
  struct Pair {
    uint64_t original, patched, size;
  };

  bool are_equal(Pair start);
  const HeapBlocks& blocks() { return blocks_ ? *blocks_ : blocks_.emplace(patched_); }

  const WorldView& original_;
  const WorldView& patched_;
  Relocation& relocation_;
  std::optional<HeapBlocks> blocks_;
};

}  // namespace tickrec::types
