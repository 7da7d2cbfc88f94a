#include "rerun/trial/intervals.hpp"

#include "rerun/trial/outside_state.hpp"

namespace tickrec::rerun {

Step last_step_like_live_room(const Occasion& occasion, StepRange steps, const Snapshot& grafted,
                              const PatchedStep& on_step) {
  const Trial& trial = occasion.trial;
  Step agreed = steps.first;
  const OutsideState outside(occasion, *grafted.program);
  if (outside.may_be_unseen()) return agreed;
  try {
    Replay patched(occasion.recording, steps,
                   {.player = outside.player(), .uses_spare_cores = trial.jobs > 1},
                   &grafted.library);
    while (!patched.at_end()) {
      patched.advance();
      // What it leaves outside its world would not reach the next interval.
      const Answer& answer = patched.answer();
      if (!patched.record().hash || !answer.other_settings().empty() ||
          answer.has_left_other_files() || outside.is_kept_after(answer))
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
