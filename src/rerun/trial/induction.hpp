// Rule 46: what a graft does in many steps is shown interval by interval, on all the cores that
// there are. This owns the conditions on the build. Those on each step are in
// intervals/interval_play.hpp. docs/internals/verdicts.md
#pragma once

#include "rerun/trial/outside_state.hpp"

namespace tickrec::rerun {

class Induction {
 public:
  // Null unless `start` has the recorded world as it is, and no state beside it. The occasion's
  // recording must outlive it.
  static std::shared_ptr<Induction> of(const Occasion& occasion, const PatchedStart& start);
  Induction(const Occasion& occasion, const PatchedStart& start);

  // From the start's own world up to `last`. Nothing unless splitting those steps is safe, and
  // gains time.
  std::optional<Agreement> ahead(Step last);

  // The kept steps up to the start, which are played only once. If step 0 is among them, the graft
  // opens the room itself. It is empty if a condition fails.
  const Agreement& past();
  // Whether that shows that the patch, in a room of its own, comes to the start's very world with
  // nothing outside it. What it does from there is then what it would do in that room.
  bool makes_the_same_start() { return past().last == start_.step && opens_room_; }
  bool opens_room() { return past(), opens_room_; }

  // Failing that, a pass of the patch's own room from step 0 to the trial's last step, by pairs of
  // builds (paired_intervals.hpp). Call it only if the trial's own steps have no difference.
  const std::optional<Report>& pass_by_values();

  // The recorded build, at or just before the last step of an agreement. Its log reaches `last`.
  Snapshot recorded_world_of(const Agreement& agreement, Step last) const;

 private:
  std::optional<Intervals> intervals_of(StepRange steps);

  Recording& recording_;
  const Trial trial_;  // With neither its patch nor its check.
  const PlayerOptions patch_player_;
  const std::shared_ptr<const types::Program> recorded_, patch_, graft_;
  const BareWorld start_;
  const bool decodes_inputs_;
  std::optional<OutsideState> outside_;
  std::optional<Agreement> past_;
  bool opens_room_ = false;
  std::optional<std::optional<Report>> pass_by_values_;
};

// For steps in which `agreement` has shown a patch to be as the live room was.
void add_agreement(const Agreement& agreement, StepRange steps, Report& report);

}  // namespace tickrec::rerun
