#pragma once

#include <set>

#include "state/compare/build_pair.hpp"
#include "state/hand_over/first_values.hpp"
#include "state/types/typed_world.hpp"

namespace tickrec::types {

// Learns the first values of a build's new fields, from a new room that it plays. Each is what the
// first struct that has the field is first seen with.
class NewFieldDefaults {
 public:
  // Both must outlive it.
  NewFieldDefaults(const Program& original, const Program& patched);

  // At the room's world of each step in turn.
  void look(BytesView world);
  // Whether more steps would cost too much, or add nothing.
  bool has_seen_enough() const;
  FirstValues first_values() const;

 private:
  void visit(TypedWorld& world, const Match& match, uint64_t address, bool is_slot);

  BuildPair builds_;  // They have changed sides, since the world is the patch's.
  std::set<std::string> unseen_, with_spare_slots_;
  FirstValues values_;
  uint64_t looks_ = 0;
};

}  // namespace tickrec::types
