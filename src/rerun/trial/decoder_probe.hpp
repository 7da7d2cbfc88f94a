#pragma once

#include "rerun/trial/patch_method.hpp"

namespace tickrec::rerun {

// Rule 36. Once a patched server has sent another message, it may decode the recorded packets
// otherwise for two reasons: its keys or acknowledgements have moved, or its decoder is changed.
// This tells them apart, by giving the patch's code the recorded world just before such a step.
class DecoderProbe {
 public:
  // All must outlive it.
  DecoderProbe(Recording& recording, const Trial& trial, const PatchedStart& start)
      : recording_(recording), trial_(trial), start_(start) {}

  // Whether the patch is shown to decode in that step what the original does, which has this
  // digest. It never is unless it is a graft. Steps must be asked for in order.
  bool decodes_alike(Step step, uint64_t originals, const PlayerOptions& patch_player);

 private:
  bool gives(Step step, uint64_t digest);

  Recording& recording_;
  const Trial& trial_;
  const PatchedStart& start_;
  std::optional<Replay> original_;
  std::optional<Replay> grafted_;  // From the last step at which it needed the recorded world.
};

}  // namespace tickrec::rerun
