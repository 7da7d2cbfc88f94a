#pragma once

#include "state/scripts/function.hpp"

namespace tickrec::scripts {

// For a call of `old` that waits at that instruction: where it waits in `edited`, which has the
// same locals in the same registers there, and the same loops around it. Nothing if that is in
// doubt.
std::optional<size_t> resume_position(const Function& old, size_t position, const Function& edited);
// Whether calls of two versions of a function are shown to wait at one place, whatever their
// locals.
bool is_same_call(const Function& old, size_t position, const Function& edited,
                  size_t edited_position);

}  // namespace tickrec::scripts
