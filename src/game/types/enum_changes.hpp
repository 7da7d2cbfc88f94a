// What a patch does to the numbers of an enum.
#pragma once

#include "game/types/debug_types.hpp"
#include "game/types/pairing.hpp"

namespace tickrec::types {

// The first enumerator whose number would mean another. `match` is the enum's description, if any.
// Appending to an enum is harmless, even though a last enumerator such as kCount then moves.
const DebugTypes::Member* first_renumbered(const DebugTypes::Layout& original,
                                           const DebugTypes::Layout& patched, const Match* match);

// Refuses unless some description of this enum converts every enumerator that moves.
void check_described_enum(const Pairing& pairing, const std::string& name,
                          const DebugTypes::Layout& original,
                          const std::set<DebugTypes::Layout>& patched);

// Whether only a cast can put this enum's numbers into a world: it is scoped, declared within a
// function, and in no member, capture or global.
bool stays_in_its_function(const DebugTypes& types, const std::string& name);

// Whether this is a described enum whose values a hand-over converts.
bool is_renumbered(const Match& match);
// Whether this is a map or a set in which converted keys would be out of place.
bool has_upset_keys(const Match& match);

}  // namespace tickrec::types
