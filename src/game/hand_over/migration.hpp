#pragma once

#include "game/loader/game.hpp"
#include "game/types/census.hpp"

namespace tickrec::types {

// Rebuilds the values on the heap whose types a patch changes. They stay where they are if their
// size does. Otherwise their block is replaced, and every pointer to it is corrected: that one rule
// repairs containers, lists and a short string's pointer to itself alike.
class Migration {
 public:
  // Throws kRefused if some such value cannot be rebuilt.
  Migration(TypedWorld& original, const Census& census);

  // How much more heap the patched world needs.
  uint64_t spare_bytes() const;
  bool is_empty() const { return moves_.empty(); }

  // In this order. `target` is the type that is pointed to: Census::kVoid for the innermost value
  // there, and null if that is not known. Nothing if the patch has no such place, or it is unclear.
  void allocate(game::Game& game);
  std::optional<uint64_t> translate(uint64_t address, const Type* target) const;
  void rebuild(game::Game& game) const;

 private:
  struct Move {
    const Region* region;
    uint64_t from;  // Before the region's address if links or counts move with it.
    uint64_t to;
    uint64_t to_first;
    bool has_new_block = false;
  };

  void plan(const Region& region);
  uint64_t header_bytes_of(const Region& region);
  [[noreturn]] void refuse(const Region& region, std::string_view reason) const;
  void rebuild(const Move& move, game::Game& game) const;
  void rebuild_saved_state(const Region& region, game::Game& game) const;

  TypedWorld& original_;
  const Census& census_;
  std::vector<Move> moves_;  // Ordered by `from`.
};

}  // namespace tickrec::types
