#pragma once

#include "rerun/trial/patch_method.hpp"

namespace tickrec::rerun {

// A patch is given the room's results of rdtsc and its kin in their order, and any more are made
// up. That is harmless for a profiler, but shifts what the world keeps. So where a patch has not
// asked just as the room did, this plays it again with other results, to see if the verdict holds.
class InstructionDoubts {
 public:
  // For each step of the patch, up to its first difference.
  void note(const Replay& patched);
  // May give the report a doubt, or take values from its difference.
  void vouch_for(const Occasion& occasion, const PatchedStart& start, Report& report) const;

 private:
  std::optional<Step> first_invention_;
  std::optional<Step> last_stray_;
};

}  // namespace tickrec::rerun
