#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "game/loader/game.hpp"
#include "game/types/contents.hpp"
#include "game/types/lambdas.hpp"
#include "game/types/locator.hpp"
#include "game/types/relocation.hpp"
#include "game/types/table_changes.hpp"
#include "game/types/type_changes.hpp"

namespace tickrec::types {

// Moves a world's pointers under a patched build's code: the first half of a hand-over, which
// changes no layout. `patched` is in place, with a copy of the original's heap and with the globals
// that the patch's own constructors made.
class Transplant {
 public:
  Transplant(const WorldView& original, const WorldView& patched, const TypeChanges& changes,
             game::Game& game);

  // Points each word of the heap that points into the library to the same thing in the patch.
  // It searches only `pages`, if given, and returns those in which it found any.
  std::set<uint32_t> relocate_heap(const std::optional<std::set<uint32_t>>& pages);
  // The same for bytes that have been copied to `to`. Returns whether any word pointed there.
  bool relocate(uint64_t from, uint64_t to, uint64_t size);
  void note_changed_constants(std::vector<std::string>& notes);

  Relocation& relocation() { return relocation_; }
  Contents& contents() { return contents_; }
  TableChanges& tables() { return tables_; }
  const Locator& places() const { return places_; }

 private:
  void relocate_word(uint64_t from, uint64_t to, uint64_t value);
  uint64_t relocated(uint64_t address, uint64_t pointer);
  void check_target(uint64_t address, uint64_t pointer, const elf::Symbol& symbol);

  WorldView original_;
  WorldView patched_;
  const TypeChanges& changes_;
  game::Game& game_;
  Relocation relocation_;
  Lambdas lambdas_;
  Locator places_;
  Contents contents_;
  TableChanges tables_;
  std::map<uint64_t, uint64_t> copied_literals_;
  std::set<uint64_t> checked_targets_;
  std::set<std::string> resized_tables_;  // That the world points into.
};

}  // namespace tickrec::types
