#pragma once

#include "game/types/contents.hpp"
#include "game/types/type_changes.hpp"

namespace tickrec::types {

// What a patch does to the rows and the neighbours of constant tables.
class TableChanges {
 public:
  TableChanges(const WorldView& original, const WorldView& patched, const TypeChanges& changes,
               Relocation& relocation, Contents& contents)
      : original_(original),
        patched_(patched),
        changes_(changes),
        relocation_(relocation),
        contents_(contents) {}

  // Why `pointer` would mean another row of the patch's table, as a clause.
  std::optional<std::string_view> change_of_rows(const elf::Symbol& original,
                                                 const elf::Symbol& patched, uint64_t pointer);
  void note_moved_rows(std::vector<std::string>& notes);
  // `targets` are the addresses in the original library that the world points to.
  void note_parted(const std::set<uint64_t>& targets, std::vector<std::string>& notes);

 private:
  const WorldView& original_;
  const WorldView& patched_;
  const TypeChanges& changes_;
  Relocation& relocation_;
  Contents& contents_;
};

}  // namespace tickrec::types
