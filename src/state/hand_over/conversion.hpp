#pragma once

#include "game/loader/game.hpp"
#include "state/hand_over/first_values.hpp"
#include "state/types/matches.hpp"

namespace tickrec::types {

// Where the values of a patch's new fields come from.
enum class Defaults : uint8_t {
  kNone,     // From a description, or its first value, or else it is empty.
  kBlank,    // For a slot that has never been used.
  kInPlace,  // The patch has constructed the value that is written over.
};

// The world that values are converted into.
struct Destination {
  game::Game& game;
  const WorldView& world;
  const FirstValues& first_values;
};

// Writes `count` values of the original's type as values of the patch's, in the patched world,
// field by field. Throws kRefused with a clause about "it".
void convert_values(const Match& match, const char* from, uint64_t to, uint64_t count,
                    Defaults defaults, const Destination& destination);
// The same for slots, some of which may never have been used.
void convert_slots(const Match& match, const char* from, uint64_t to, uint64_t count,
                   const Destination& destination);
// The same for what dead values have left behind. That is no state, but a stale index or pointer
// reads it, and such a bug must outlive the hand-over. It refuses nothing and allocates nothing: a
// part that makes no sense is left out. `from` may be `to`.
void convert_remains(const Match& match, const char* from, uint64_t to, uint64_t count,
                     const Destination& destination);

}  // namespace tickrec::types
