// A game may fill a static at its first use, in any step. A graft takes the filled static over, so
// the patch's way to fill it would never run. docs/internals/verdicts.md
#pragma once

#include "rerun/trial/patch_method.hpp"

namespace tickrec::rerun {

struct GraftedPatch {
  // The patch, in any world of the recorded build. Nothing if it cannot take that one over.
  std::function<std::optional<Snapshot>(const Snapshot&)> take_over;
  // Whether code that the patch changes uses this variable of the recorded build.
  std::function<bool(const elf::Symbol&)> is_near_a_change;
  // Whether it may change what runs under this guard of a function's static.
  std::function<bool(const elf::Symbol&)> may_change_initialiser;
  std::shared_ptr<Induction> induction;  // As in PatchedStart.
  std::optional<Snapshot> step_0;        // The recorded build's, if it has been made already.
};

// Has the patch play the steps before the window that first wrote a static, each from the recorded
// world before it. Gives an obstacle for each that it plays otherwise, and one for the statics
// whose steps cannot be had (rule 22).
//
// If `is_to_be_called_the_same`, that is every such step, and all of it must be the same. Statics
// that were written again must also be as the patch makes them in all earlier steps. Any other
// verdict is true of the recorded world anyway. Then only statics near a change are tried, and only
// their own values count.
std::vector<Obstacle> try_late_set_up(const Occasion& occasion, const GraftedPatch& patch,
                                      bool is_to_be_called_the_same);

}  // namespace tickrec::rerun
