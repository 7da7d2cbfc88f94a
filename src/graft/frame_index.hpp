#pragma once

#include "graft/addresses.hpp"
#include "graft/image.hpp"

namespace tickrec::graft {

// The table by which an exception finds each function's frame, as in the Linux Standard Base. It
// takes the place of the recorded build's if it fits. Throws kRefused if it has an unusual form.
void add_frame_index(const Placement& placement, const Addresses& addresses, Image& image);

}  // namespace tickrec::graft
