#pragma once

#include "state/hand_over/conversion.hpp"
#include "state/types/census.hpp"

namespace tickrec::types {

// Rebuilds the values on the heap whose types a patch changes. They stay where they are if their
// size does. Otherwise their block is replaced, and every pointer to it is corrected: that one rule
// repairs containers, lists and a short string's pointer to itself alike.
class Migration {
 public:
  // Throws kRefused if some such value cannot be rebuilt.
  Migration(TypedWorld& original, const Census& census, const FirstValues& first_values);

  // How much more heap the patched world needs.
  uint64_t spare_bytes() const;
  bool is_empty() const { return moves_.empty() && containers_.empty(); }

  // In this order. `target` is the type that is pointed to: Census::kVoid for the innermost value
  // there, and null if that is not known. Nothing if the patch has no such place, or it is unclear.
  void allocate(game::Game& game);
  std::optional<uint64_t> translate(uint64_t address, const Type* target) const;
  // Whether the word there is a repacked container's own, or in its old directory.
  bool replaces(uint64_t address) const;
  // Puts those containers' new words into `to`, a copy of the original's bytes at `from`.
  void replace_words(uint64_t from, char* to, uint64_t size) const;
  void rebuild(const Destination& destination) const;

 private:
  struct Move {
    const Region* region;
    uint64_t from;  // Before the region's address if links or counts move with it.
    uint64_t to;
    uint64_t to_first;
    bool has_new_block = false;
    bool is_repacked = false;
    // Elements that a plain pointer is known to lead to, though they may be zeros, or look like
    // spare bytes.
    uint64_t length = 0;
  };

  void plan(const Region& region);
  uint64_t known_length(const Region& region);
  uint64_t header_bytes_of(const Region& region);
  [[noreturn]] void refuse(const Region& region, std::string_view reason) const;
  bool is_in_old_directory(uint64_t address) const;
  void rebuild(const Move& move, const Destination& destination) const;
  void rebuild_saved_state(const Region& region, const Destination& destination) const;

  TypedWorld& original_;
  const Census& census_;
  const FirstValues& first_values_;
  std::vector<Move> moves_;                      // Ordered by `from`.
  std::map<uint64_t, Census::Leaf> containers_;  // Those to repack, by address.
  std::map<uint64_t, uint64_t> new_words_;
  std::map<uint64_t, uint64_t> old_directories_;  // From each one's end to its start.
  std::vector<uint64_t> old_blocks_;
};

}  // namespace tickrec::types
