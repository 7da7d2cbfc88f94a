#pragma once

#include <optional>
#include <vector>

#include "game/loader/game.hpp"
#include "game/types/extents.hpp"
#include "game/types/type_changes.hpp"

namespace tickrec::types {

// Rebuilds the described values whose layout a patch changed. Each table of them moves to a new
// block, and then every pointer to the old one is corrected. That one rule repairs the containers
// too, and a short string's pointer to itself.
class Migration {
 public:
  Migration(const WorldView& original, const Pairing& pairing, const TypeChanges& changes);

  // How much more heap the patched world needs.
  uint64_t spare_bytes() const;
  bool moves(uint64_t address) const { return move_of(address) != nullptr; }
  // `patched` is the world in place, which still has the original's layouts.
  void run(const WorldView& patched, game::Game& game);

 private:
  struct Move {
    const Extent* extent;
    uint64_t from;  // Before the extent's address if it is in a node, which moves with it.
    uint64_t to = 0;
    uint64_t to_element = 0;
  };

  void rebuild_saved_state(game::Game& game);
  void allocate(Move& move, game::Game& game) const;
  void correct_typed_pointers() const;
  void rebuild(const Move& move, game::Game& game) const;
  void copy_value(const Match& match, const char* from, uint64_t to, game::Game& game) const;
  void release_old_blocks(game::Game& game) const;
  void correct_other_pointers(const WorldView& patched) const;
  const Move* move_of(uint64_t address) const;
  uint64_t translate(const Move& move, uint64_t address, const Type* target) const;

  WorldView original_;
  const TypeChanges& changes_;
  Extents extents_;
  std::vector<Move> moves_;  // Ordered by `from`.
};

}  // namespace tickrec::types
