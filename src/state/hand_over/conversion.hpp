#pragma once

#include "game/loader/game.hpp"
#include "state/hand_over/first_values.hpp"
#include "state/types/matches.hpp"

namespace tickrec::types {

// Where the values of a patch's new fields come from.
enum class Defaults : uint8_t {
  kNone,     // Only from a description, or its first value. Zero might switch the patch off.
  kZeros,    // Or else zeros. For the root, which is compared with the one that the patch creates.
  kBlank,    // For a slot that has never been used.
  kInPlace,  // The patch has constructed the value that is written over.
};

// Nothing may say what a dead value would hold in a new field. It then gets one that is made up.
struct MadeUp {
  int64_t number = 0;            // For each number in it, halved until it fits.
  std::set<std::string> fields;  // The keys of those that got one.
};

// The world that values are converted into.
struct Destination {
  game::Game& game;
  const WorldView& world;
  const FirstValues& first_values;
  MadeUp& made_up;
};

// Adds the keys of the new fields in a value for which only a first value would do.
void add_fields_without_defaults(const Match& match, Defaults defaults,
                                 std::set<std::string>& keys);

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
