#pragma once

#include <set>

#include "state/compare/build_pair.hpp"
#include "state/hand_over/first_values.hpp"
#include "state/types/typed_world.hpp"

namespace tickrec::types {

// Learns the first values of a build's new fields, from a new room that it plays. Each is what the
// first struct that has the field is first seen with. The same goes for the new elements of a
// longer array, and for how many elements a plain pointer leads to.
class NewFieldDefaults {
 public:
  // Both must outlive it.
  NewFieldDefaults(const Program& original, const Program& patched);

  // At the room's world of each step in turn.
  void look(BytesView world);
  // Then at a world that has long been played. It counts for what the room never had, if all that
  // have it agree.
  void look_at_played(BytesView world);
  // Whether play has emptied something new. What a further world still has does not count as such.
  bool has_used_up() const;
  void look_for_unused(BytesView world);
  // Whether more steps would cost too much, or add nothing.
  bool has_seen_enough() const;
  FirstValues first_values() const;

 private:
  void visit(TypedWorld& world, const Match& match, uint64_t address, bool is_slot,
             const std::string& holder);
  void note_new_elements(TypedWorld& world, const Match& array, uint64_t address,
                         const std::string& key);
  void note_block(TypedWorld& world, const Region& region);
  void note_use(const std::string& key, std::optional<FirstValues> if_used_up);
  bool wants(const std::string& key) const;
  void note(const std::string& key, FirstValues seen);

  BuildPair builds_;  // They have changed sides, since the world is the patch's.
  std::set<std::string> unseen_, with_spare_slots_;
  std::map<std::string, FirstValues> values_;  // By the key of the field.
  // Of the played world, while that is looked at. They are empty if they vary.
  std::optional<std::map<std::string, FirstValues>> played_;
  // By key_of_block(): the most elements that were seen to be there, and the fewest that had room.
  std::map<std::string, uint64_t> lengths_, rooms_;
  // What play has made of a new container or new elements, if it has emptied them everywhere.
  std::map<std::string, std::optional<FirstValues>> used_up_;
  uint64_t bytes_ = 0;
  uint64_t looks_ = 0;
};

}  // namespace tickrec::types
