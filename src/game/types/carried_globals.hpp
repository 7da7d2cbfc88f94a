#pragma once

#include "game/types/transplant.hpp"

namespace tickrec::types {

// Gives each global of the patch its value by name, except where the patch's own value is the
// better one.
void carry_globals(const WorldView& original, const WorldView& patched, const TypeChanges& changes,
                   Transplant& transplant, std::vector<std::string>& notes);

}  // namespace tickrec::types
