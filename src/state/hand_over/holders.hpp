#pragma once

#include "state/compare/build_pair.hpp"
#include "state/types/census.hpp"

namespace tickrec::types {

// A patch may leave a value's bytes alone and still change how it is held: what a pointer is
// declared to lead to, whether `new[]` puts a count before it, whether a std::function has it in
// itself, or whether a hash table keeps its hash. Throws kRefused if the world has such a value.
void check_holders(BuildPair& builds, TypedWorld& original, const Census& census);

// The innermost struct that has the region's pointer or container, and that member of it. Nulls if
// it is in no struct.
std::pair<const Match*, const Match::Member*> member_that_leads_to(const Region& region);
// Whether only the size of its block says how many values its holder leads to.
bool may_be_an_array(const Region& region);

}  // namespace tickrec::types
