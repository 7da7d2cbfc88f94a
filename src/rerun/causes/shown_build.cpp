#include "rerun/causes/shown_build.hpp"

namespace tickrec::rerun {

Step patch_start(Recording& recording, const StepChoice& choice, StepRange steps) {
  if (choice.from) return std::min(Step(*choice.from), steps.first);
  if (recording.mark() != nullptr) {
    const Step window = recording.window().first;
    if (window <= steps.first && window < steps.last) return window;
    if (recording.reaches({Step(0), steps.last})) return Step(0);
  }
  const Step earliest = std::min(steps.first, recording.with_lead_up(steps).first);
  if (earliest == steps.last && earliest != Step(0)) {
    fail(Cause::kRefused,
         "a patch cannot play step {}: the step before it is not kept. Leave --build out to see "
         "the world that it would take over",
         steps.last);
  }
  return earliest;
}

ShownBuild::ShownBuild(Recording& recording, Trial trial)
    : recording_(recording), trial_(std::move(trial)) {
  if (!trial_.patched) return;
  patch_ = despite_interruptions([&] { return start_to_show(recording_, trial_); });
  if (const auto& doubt = patch_->report.doubt)
    fail(Cause::kRefused, "{} {}", doubt->reason, doubt->advice);
}

std::unique_ptr<Replay> ShownBuild::replay(StepRange steps, const ReplayOptions& options) {
  trial_.steps = steps;
  return replay_to_show(recording_, trial_, patch_ ? &*patch_ : nullptr, options);
}

std::unique_ptr<Replay> ShownBuild::replay_from(Snapshot snapshot, StepRange steps) {
  trial_.steps = steps;
  const ReplayOptions options{
      .player = patch_ ? patch_->patch_player : trial_.player, .watch = true, .verify = !patch_};
  auto replay = std::make_unique<Replay>(recording_.session(), std::move(snapshot), steps, options);
  catch_up(*replay, trial_);
  return replay;
}

}  // namespace tickrec::rerun
