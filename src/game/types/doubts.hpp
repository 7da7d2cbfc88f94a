#pragma once

#include <string>
#include <vector>

#include "game/types/migration.hpp"
#include "game/types/transplant.hpp"

namespace tickrec::types {

// Looks through the original world for what a hand-over cannot put right: pointers to things that
// move, if they are tagged, unaligned, kept in an integer or used as a table's keys. Chance can
// make any of these, so they are not refused. Returns notes that name them (rule 16).
std::vector<std::string> find_doubts(const WorldView& original, const TypeChanges& changes,
                                     Transplant& transplant, const Migration* migration);

}  // namespace tickrec::types
