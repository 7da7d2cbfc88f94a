#pragma once

#include "rerun/trial/alternate_runs.hpp"

namespace tickrec::rerun {

struct WindowPlay {
  Report report;
  // The world that it began in, if that had to be converted. The report is then no verdict (rule
  // 23).
  std::optional<Snapshot> converted;
  std::vector<std::string> notes;  // Of that conversion.
};

// Plays one window with builds of any layout. The check knows fields by their recorded names.
// Throws as run_trial() does, and Stopped if the original diverges.
class WindowPlays {
 public:
  // `recording` must outlive this. Each of `renames` is like "Enemy::hp=health", and holds for the
  // builds that have only the second name.
  WindowPlays(Recording& recording, Trial trial, std::vector<std::string> renames);

  // By a graft, or else on a converted world, or else from step 0.
  WindowPlay play(const SharedBytes& library);
  // By a graft onto the world that was converted for another build. Nothing if that is not safe.
  std::optional<Report> play_on(const Snapshot& converted, const SharedBytes& library) const;
  // From now on only a build's check and its stop matter, so a converted world may be played alone,
  // and its report then has no difference. `original` is from an earlier report of these steps.
  void stop_comparing(Side original) { original_ = std::move(original); }
  // Clauses on what a play's converted world has from the recorded set-up, and its build would make
  // otherwise.
  std::vector<std::string> other_set_up(const WindowPlay& play) const;

  // For a build that passes the recorded inputs: a variation of them, as a proof makes, in which it
  // fails as the original does in `failure`. Nothing if none is found, or they cannot be played.
  std::optional<FailedPlay> find_failing_variation(const SharedBytes& library, Step failure) const;
  // Nothing if it cannot be played.
  std::optional<bool> fails(const SharedBytes& library, const FailedPlay& variation) const;

  // The same from step 0, where each build makes its own world. Nothing if that step is not kept.
  std::optional<WindowPlays> from_step_0() const;

  bool is_first_step_chosen() const { return trial_.first_step_is_chosen; }
  StepRange steps() const { return trial_.steps; }

 private:
  Trial trial_of(const SharedBytes& library) const;
  // Gives `play` a run of the build, unless it needs a converted world or a rename.
  void with_run(const SharedBytes& library,
                const std::function<void(const Trial&, const PatchRun&)>& play) const;
  std::vector<std::string> renames_in(const SharedBytes& library) const;
  std::optional<WindowPlay> play_converted(const Trial& trial) const;
  Report play_from(PatchedStart start, const Occasion& occasion) const;
  std::optional<Report> play_alone(const PatchedStart& start, const Occasion& occasion) const;

  Recording& recording_;
  Trial trial_;
  const std::vector<std::string> renames_;
  std::optional<Side> original_;
};

}  // namespace tickrec::rerun
