#pragma once

#include "state/scripts/function.hpp"

namespace tickrec::scripts {

// For a call of `old` that waits at that instruction: where it waits in `edited`, which has the
// same locals in the same registers there, and the same loops around it. Nothing if that is in
// doubt.
std::optional<size_t> resume_position(const Function& old, size_t position, const Function& edited);

}  // namespace tickrec::scripts
