#pragma once

#include "format/window.hpp"
#include "gateway/index/mark.hpp"

namespace tickrec::gateway {

// HELD here means only that it can be read.
MarkState reach_of(const KnownHold& hold);

// The union of the windows that are in the best condition. The mark must have one.
format::MarkWindow joined_window(const Mark& mark);

// Whether the mark was widened beyond the steps that a worker has verified.
bool has_outgrown_its_proof(const Mark& mark);

// A saved window that the mark needs has no copy in reach, whether or not the mark is in the bin.
bool has_steps_out_of_reach(const Mark& mark);

}  // namespace tickrec::gateway
