#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/records.hpp"
#include "format/report.pb.h"

// The one place that decides what some pieces of a session can re-run.
namespace tickrec::format {

// How to re-run as much as possible of a window, up to its last step.
struct WindowPlan {
  StepRange asked;
  // The end of `asked` that has no gap and a checkpoint to start from. Absent if the last step
  // cannot be reached; `build`, `base`, `shortcut` and `log` are then of no use.
  std::optional<StepRange> runnable;
  // The latest stretch of `runnable` in which every step is hashed: what a mark of its last step
  // promises (rule 9). The mark opens all of `runnable` even so.
  std::optional<StepRange> guaranteed;
  // Why `guaranteed` is less than `asked`, naming the steps. Empty if it is not.
  std::string shortfall;
  bool evicted = false;  // It is not whole, and a gap is not why.

  std::optional<Piece> build;
  std::vector<Piece> first_answers;  // An engine's, in order, as far as `log` reaches.
  std::optional<Piece> base;         // The last one at or before `runnable`.
  std::optional<Piece> shortcut;     // The last one at or before `runnable`, if later than `base`.
  // In order, from the step of `base` (or of `shortcut`, if there is no base) to the last step.
  // Runs may reach outside those steps.
  std::vector<Piece> log;
  // Other runs of a step that is alone in one of `log`. A hang's mark stores the step that is
  // stuck, and the room stores it again if it ends. Only their content tells which is which.
  std::vector<Piece> twins;

  std::vector<StepRange> gaps;      // Steps of `asked` that have no record.
  std::vector<StepRange> unhashed;  // Steps of `runnable` that have no hash.
  // What else exists of `asked`: the log and bases before a gap.
  std::vector<Piece> remains;

  bool whole() const { return runnable == asked; }
  // What a mark of `step` promises: the hashed stretch that has it, or else the nearest before it,
  // or else after it.
  std::optional<StepRange> guaranteed_for(Step step) const;
  // The nearest checkpoint. Only for a runnable plan.
  const Piece& checkpoint() const { return shortcut ? *shortcut : base.value(); }
  // What a hold keeps: the build and first answers, the base (or else the shortcut), the log with
  // its twins, and the remains.
  std::vector<Piece> pieces() const&;
  std::vector<Piece> pieces() &&;
};

// `pieces` are of one session, in any order, and may repeat. `account` bears only on `shortfall`
// and `evicted`: without one, every hole in the log is called a gap.
WindowPlan plan_window(const std::vector<Piece>& pieces, StepRange asked,
                       const LogAccount& account = {});

// Whether more of `asked` might re-run with the pieces of a recorder that has evicted less.
bool is_cut_by_eviction(const std::vector<Piece>& pieces, StepRange asked,
                        const SessionInfo& session, const LogAccount& account);

// A hold of the plan's pieces, with its steps and shortfall. The caller adds the id, purpose, mark
// and session. Throws kRefused with the shortfall if the plan is not runnable.
Hold hold_for(WindowPlan plan);
// Why the room said that the hold's steps cannot be re-run. Empty if it did not.
std::string obstacle_of(const Hold& hold, const MarkInfo& mark);
// Has it guarantee no step, if the room said that its build cannot be re-run.
void withhold_guarantee(Hold& hold, const MarkInfo& mark);

// The steps that a hold lets an engineer open, hashed or not (rule 9).
StepRange window_of(const Hold& hold);

// What one of a mark's window holds opens and promises, or what they all do.
struct MarkWindow {
  StepRange steps;
  StepRange guaranteed;  // It may be empty.
};
// Widening only adds, so a mark's window is the union of its holds', and one that guarantees
// nothing counts only if none does. There must be one.
MarkWindow join_windows(std::vector<MarkWindow> windows);
// Of those of `holds` that are windows. Nothing if none is.
std::optional<MarkWindow> window_of(const std::vector<Hold>& holds);

}  // namespace tickrec::format
