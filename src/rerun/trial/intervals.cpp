#include "rerun/trial/intervals.hpp"

namespace tickrec::rerun {

Step last_step_like_live_room(const Occasion& occasion, StepRange steps, const Bytes& grafted,
                              const PatchedStep& on_step) {
  const Trial& trial = occasion.trial;
  Step agreed = steps.first;
  try {
    Replay patched(occasion.recording, steps,
                   {.player = occasion.patch_player.silent(), .uses_spare_cores = trial.jobs > 1},
                   &grafted);
    while (!patched.at_end()) {
      patched.advance();
      // What it leaves outside its world would not reach the next interval.
      const Answer& answer = patched.answer();
      if (!patched.record().hash || !answer.other_settings().empty() ||
          answer.has_left_other_files())
        break;
      if (on_step) on_step(patched);
      agreed = std::max(agreed, patched.step());
      if (trial.progress) trial.progress(agreed, trial.steps);
    }
  } catch (const Stopped&) {
    return agreed;
  } catch (const GameDidNotStart&) {
    return agreed;
  }
  return agreed;
}

}  // namespace tickrec::rerun
