#include "rerun/trial/decoder_probe.hpp"

namespace tickrec::rerun {

bool DecoderProbe::decodes_alike(Step step, uint64_t originals, const PlayerOptions& patch_player) {
  if (!start_.has_recorded_world() && !start_.has_recorded_addresses) return false;
  if (grafted_ && gives(step, originals)) return true;
  const format::SessionInfo& session = recording_.session();
  const StepRange rest{step - 1, trial_.steps.last};
  if (!original_) {
    original_.emplace(
        session, start_.original, rest,
        ReplayOptions{.player = trial_.player.silent(), .watch = true, .verify = false});
  }
  while (original_->step() < rest.first) original_->advance();
  Snapshot world = original_->snapshot();
  world.library = start_.patched.library;
  world.program = start_.patched.program;
  try {
    grafted_.emplace(
        session, std::move(world), rest,
        ReplayOptions{.player = patch_player.silent(), .runs_ahead = false, .verify = false});
  } catch (const GameDidNotStart&) {
    return false;
  }
  return gives(step, originals);
}

bool DecoderProbe::gives(Step step, uint64_t digest) {
  try {
    while (grafted_->step() < step) grafted_->advance();
    return grafted_->answer().decoded_inputs() == digest;
  } catch (const Stopped&) {
    grafted_.reset();
  } catch (const Unrecorded&) {
    grafted_.reset();
  }
  return false;
}

}  // namespace tickrec::rerun
